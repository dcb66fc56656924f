"""Runs each line of bugs/cases.txt in its own network and mount namespaces."""

import os
import re
import subprocess
import sys
import tempfile

import pytest
from support.cluster import BINARY, REPOSITORY
from support.known_issues import BugReproducedError, mark_known_issue, parse_open_bug_ids
from support.namespaces import Namespace

pytestmark = [pytest.mark.release_only, pytest.mark.bug_script]

BUG_DIRECTORY = REPOSITORY / "tests/bugs"
MODULE_PATH = f"{BUG_DIRECTORY}:{REPOSITORY}/python"
CPUS_PER_WORKER = 4
TIMEOUT_S = 300
MANUAL_TIMEOUT_S = 1200


def parse_case(line):
    """Returns the bug ID, the script with its arguments, and the set of tags."""
    bug_id, *words = line.split()
    tags = {word for word in words if word.startswith("@")}
    assert tags <= {"@race", "@manual", "@slow", "@loop"}, f"unknown tag in cases.txt: {line}"
    return bug_id, [word for word in words if word not in tags], tags


def pytest_generate_tests(metafunc):
    if "command" not in metafunc.fixturenames:
        return
    cases = []
    lines = (BUG_DIRECTORY / "cases.txt").read_text().splitlines()
    for line in sorted(lines, key=lambda line: "@slow" not in line):
        if not line.strip() or line.startswith("#"):
            continue
        bug_id, command, tags = parse_case(line)
        case_id = ":".join([bug_id, *command])
        marks = [pytest.mark.manual] if "@manual" in tags else []
        known_issue = mark_known_issue(bug_id, is_deterministic="@race" not in tags)
        cases.append(pytest.param(command, tags, id=case_id, marks=[*marks, known_issue]))
        if metafunc.config.getoption("--bug-controls"):
            cases.append(pytest.param([*command, "--control"], tags, id=f"{case_id}:--control",
                                      marks=marks))
    metafunc.parametrize("command, tags", cases)


def get_worker_cpu_ids():
    cpu_ids = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    set_index = worker_index % max(1, len(cpu_ids) // CPUS_PER_WORKER)
    return cpu_ids[set_index * CPUS_PER_WORKER:][:CPUS_PER_WORKER]


def run_bug_script(script_path, arguments=(), timeout_s=TIMEOUT_S):
    """Raises BugReproducedError if the script shows its bug, and fails if it gives no result."""
    for kind in ("net", "mount"):
        Namespace(kind).close()  # Skips the test without the privilege.
    # Not a pipe, which a surviving child of the script would keep open.
    with tempfile.TemporaryFile("w+", errors="replace") as output_file:
        exit_status = subprocess.call(
            ["timeout", "--verbose", "--kill-after=15", str(timeout_s),
             "taskset", "--cpu-list", ",".join(map(str, get_worker_cpu_ids())),
             "unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
             sys.executable, script_path, *arguments],
            env={**os.environ, "PYTHONPATH": MODULE_PATH, "INTERLOCK_BINARY": str(BINARY)},
            cwd=REPOSITORY, stdin=subprocess.DEVNULL, stdout=output_file, stderr=output_file,
            start_new_session=True)
        output_file.seek(0)
        output = output_file.read()
    # Python also exits with 1 after an ImportError or a SyntaxError, so require the result line.
    if exit_status not in (0, 1) or not re.search(r"^result: ", output, re.MULTILINE):
        pytest.fail(f"setup error or timeout, exit_status={exit_status}:\n{output}", pytrace=False)
    if exit_status == 1:
        raise BugReproducedError(output)


def test_bug_is_absent(command, tags):
    if "@loop" in tags and not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("a volume needs a loop device")
    timeout_s = MANUAL_TIMEOUT_S if "@manual" in tags else TIMEOUT_S
    run_bug_script(BUG_DIRECTORY / command[0], command[1:], timeout_s)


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
        run_bug_script(script_path, timeout_s=timeout_s)


def test_only_entries_of_the_known_issues_are_open_bugs():
    text = "- **A-1** a\n## Known issues\n### Class 1\n- **A-2** as A-3\n## Speed\n- **A-4** a\n"
    assert parse_open_bug_ids(text) == {"A-2"}
