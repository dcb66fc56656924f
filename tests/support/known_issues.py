"""The marker `bug`. A test is expected to fail while the known issues list its bug."""

import re

import pytest

from support.cluster import REPOSITORY

BUG_ID_PATTERN = r"[A-Z]+-\d+"


class BugReproducedError(AssertionError):
    """The bug's own assertion failed. No other error counts as an expected failure."""


def parse_known_issue_ids(page_text):
    """Omits the entries that are marked "in part", whose tests pass."""
    return set(re.findall(rf"^- \*\*({BUG_ID_PATTERN})\*\*", page_text, re.MULTILINE))


OPEN_BUG_IDS = parse_known_issue_ids((REPOSITORY / "README.md").read_text())
PERMANENT_LIMIT_IDS = parse_known_issue_ids((REPOSITORY / "docs/known-issues.md").read_text())
KNOWN_ISSUE_IDS = OPEN_BUG_IDS | PERMANENT_LIMIT_IDS


def apply_bug_marker(item, bug_id, is_deterministic=True, is_control=False):
    if bug_id in KNOWN_ISSUE_IDS and not is_control:
        item.add_marker(pytest.mark.xfail(reason=f"{bug_id} is a known issue",
                                          raises=BugReproducedError, strict=is_deterministic))


def pytest_addoption(parser):
    parser.addoption("--bug", action="append", metavar="ID", help="select the tests of this bug")


def pytest_collection_modifyitems(config, items):
    for item in items:
        for marker in item.iter_markers("bug"):
            apply_bug_marker(item, *marker.args, **marker.kwargs)
    if selected_ids := config.getoption("--bug"):
        items[:] = [item for item in items
                    if any(marker.args[0] in selected_ids for marker in item.iter_markers("bug"))]
