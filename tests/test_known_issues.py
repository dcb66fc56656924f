"""Tests of bugs that have no script in regression/."""

import re
import subprocess

import pytest
from support.cluster import BINARY, REPOSITORY
from support.known_issues import BugReproducedError
from support.waiting import TIMEOUT

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("seed, check_name", [
    pytest.param(817164, "notice", marks=pytest.mark.bug("ORDER-6", is_deterministic=False)),
    (763158, "deadlock"),
])
def test_simulator_seed_passes(seed, check_name):
    """A protocol change can alter a seed's schedule, so a pass alone does not prove a fix."""
    result = subprocess.run([f"{BINARY}-simulator", "--seed", str(seed)], stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, timeout=TIMEOUT, check=False)
    if failure := re.search(f"seed {seed} failed: {check_name}: .*", result.stdout):
        raise BugReproducedError(failure[0])
    assert result.returncode == 0, result.stdout


def contains_pattern(path, pattern):
    text = " ".join((REPOSITORY / path).read_text().split())
    return bool(re.search(pattern, text, re.IGNORECASE))


def test_documents_state_hazards_and_victim_rule():
    expectations = [
        ("docs/reference/python.md", r"checks? no lock|not check\w* \w+ lock", True),
        ("docs/reference/disk-format.md", r"\b(no|not a) (consistent )?snapshot", True),
        # The victim cost decides before every other rule, not only among equal candidates.
        ("include/interlock/interlock.h", r"among equal candidates, the lowest cost", False),
        # Only conflicting requests wait for a recovery, and persistent locks outlive a process.
        ("include/interlock/interlock.hpp", r"exclude (// )?everyone", False),
        ("man/interlock.3", r"leaves or dies\.", False),
    ]
    if mismatches := [(path, pattern, is_expected) for path, pattern, is_expected in expectations
                      if contains_pattern(path, pattern) != is_expected]:
        raise BugReproducedError(f"unmet (path, pattern, is_expected): {mismatches}")
