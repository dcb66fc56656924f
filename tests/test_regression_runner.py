"""The collection and the verdicts of tests/regression, and the list of known issues."""

import pytest
from support.known_issues import (OPEN_BUG_IDS, PERMANENT_LIMIT_IDS, BugReproducedError,
                                  parse_known_issue_ids)
from support.regression_scripts import TIMEOUT_S, Case, parse_cases, run_script

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("source, timeout_s, expected_error", [
    ("run_reproduction(lambda: (True, 'wrong mode'))", TIMEOUT_S, BugReproducedError),
    ("run_reproduction(lambda: 1 / 0)", TIMEOUT_S, pytest.fail.Exception),
    ("import missing_module", TIMEOUT_S, pytest.fail.Exception),
    ("pass", TIMEOUT_S, pytest.fail.Exception),
    ("run_reproduction(signal.pause)", 1, pytest.fail.Exception),
], ids=["bug", "setup_error", "import_error", "no_result", "timeout"])
def test_only_a_reported_bug_raises_the_expected_error(tmp_path, source, timeout_s, expected_error):
    script_path = tmp_path / "script.py"
    script_path.write_text(f"import signal\nfrom harness import run_reproduction\n{source}\n")
    with pytest.raises(expected_error):
        run_script(script_path, timeout_s=timeout_s)


def test_each_case_line_is_a_case():
    assert parse_cases("# case: A-1\n# case: A-2 --kill 3 @race\nimport sys\n") == [
        Case("A-1", [], set()), Case("A-2", ["--kill", "3"], {"@race"})]


@pytest.mark.parametrize("source", ["import sys\n", "# case: --kill\n", "# case: A-1 @rase\n"])
def test_script_without_a_valid_case_is_an_error(source):
    with pytest.raises(ValueError):
        parse_cases(source)


def test_only_whole_entries_are_known_issues():
    assert parse_known_issue_ids("**A-1**\n- **A-2** as A-3\n- **A-4, in part** a\n") == {"A-2"}


def test_no_open_bug_is_also_a_permanent_limit():
    assert OPEN_BUG_IDS and PERMANENT_LIMIT_IDS and not OPEN_BUG_IDS & PERMANENT_LIMIT_IDS
