"""Marks the tests of open bugs as expected failures. README.md is the only list of those bugs."""

import re

import pytest

from support.cluster import REPOSITORY


class BugReproducedError(AssertionError):
    """The bug's own assertion failed. No other error counts as an expected failure."""


def parse_open_bug_ids(readme_text):
    section = readme_text.partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return set(re.findall(r"^- \*\*([A-Z]+-\d+)\*\*", section, re.MULTILINE))


OPEN_BUG_IDS = parse_open_bug_ids((REPOSITORY / "README.md").read_text())


def mark_known_issue(bug_id, is_deterministic=True):
    return pytest.mark.xfail(bug_id in OPEN_BUG_IDS, reason=f"README.md lists {bug_id}",
                             raises=BugReproducedError, strict=is_deterministic)
