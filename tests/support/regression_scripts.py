"""Collects each `# case:` line of tests/regression/COMPONENT/*.py as a test, and runs it."""

import dataclasses
import os
import re
import subprocess
import sys
import tempfile

import pytest

from support.cluster import BINARY, REPOSITORY
from support.known_issues import BUG_ID_PATTERN, BugReproducedError
from support.namespaces import Namespace

REGRESSION_DIRECTORY = REPOSITORY / "tests/regression"
MODULE_PATH = ":".join(str(REPOSITORY / name) for name in
                       ("tests/regression/fixtures", "tests", "python"))
VERSION_7_RELEASE = REPOSITORY / "build-revisions/d512dc2c"  # scripts/test builds it.
CPUS_PER_WORKER = 4
TIMEOUT_S = 300
MANUAL_TIMEOUT_S = 1200
TAGS = {"@race", "@manual", "@loop", "@exclusive"}


@dataclasses.dataclass
class Case:
    bug_id: str
    arguments: list
    tags: set


def parse_cases(source):
    cases = []
    for line in re.findall(r"^# case:(.*)", source, re.MULTILINE):
        bug_id, *words = line.split()
        tags = {word for word in words if word.startswith("@")}
        if not re.fullmatch(BUG_ID_PATTERN, bug_id) or not tags <= TAGS:
            raise ValueError(f"invalid bug ID or tag in `# case:{line}`")
        cases.append(Case(bug_id, [word for word in words if word not in tags], tags))
    if not cases:
        raise ValueError("no `# case: BUG-ID` line; shared modules belong in fixtures/")
    return cases


def get_worker_cpu_ids():
    cpu_ids = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    set_index = worker_index % max(1, len(cpu_ids) // CPUS_PER_WORKER)
    return cpu_ids[set_index * CPUS_PER_WORKER:][:CPUS_PER_WORKER]


def run_script(script_path, arguments=(), timeout_s=TIMEOUT_S):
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
            env={"INTERLOCK_PREVIOUS_RELEASE": str(VERSION_7_RELEASE), **os.environ,
                 "PYTHONPATH": MODULE_PATH, "INTERLOCK_BINARY": str(BINARY)},
            cwd=REPOSITORY, stdin=subprocess.DEVNULL, stdout=output_file, stderr=output_file,
            start_new_session=True)
        output_file.seek(0)
        output = output_file.read()
    print(output)
    # Python also exits with 1 after an ImportError or a SyntaxError, so require the result line.
    result_line = re.search(r"^result: .*", output, re.MULTILINE)
    if exit_status not in (0, 1) or not result_line:
        pytest.fail(f"setup error or timeout, exit_status={exit_status}", pytrace=False)
    if exit_status == 1:
        raise BugReproducedError(result_line[0])


def is_regression_script(path):
    return (path.suffix == ".py" and path.parents[1] == REGRESSION_DIRECTORY
            and path.parent.name != "fixtures" and not path.name.startswith("test_"))


class ScriptItem(pytest.Item):
    def __init__(self, *, case, **options):
        super().__init__(**options)
        self.case = case
        self.add_marker(pytest.mark.release_only)
        self.add_marker(pytest.mark.regression_script)
        if "@exclusive" in case.tags:
            self.add_marker(pytest.mark.exclusive_cpus)
        if "@manual" in case.tags:
            self.add_marker(pytest.mark.manual)

    def runtest(self):
        if "@loop" in self.case.tags and not os.access("/dev/loop-control", os.W_OK):
            pytest.skip("a volume needs a loop device")
        run_script(self.path, self.case.arguments,
                   MANUAL_TIMEOUT_S if "@manual" in self.case.tags else TIMEOUT_S)

    def repr_failure(self, excinfo):
        return super().repr_failure(excinfo, style="value")

    def reportinfo(self):
        return self.path, 0, f"{self.path.name} {self.name}"


class ScriptFile(pytest.File):
    def collect(self):
        for case in parse_cases(self.path.read_text()):
            name = ":".join([case.bug_id, *case.arguments])
            item = ScriptItem.from_parent(self, name=name, case=case)
            item.add_marker(pytest.mark.bug(case.bug_id, is_deterministic="@race" not in case.tags))
            yield item
            if self.config.getoption("--bug-controls"):
                control = dataclasses.replace(case, arguments=[*case.arguments, "--control"])
                item = ScriptItem.from_parent(self, name=f"{name}:--control", case=control)
                item.add_marker(pytest.mark.bug(case.bug_id, is_control=True))
                yield item


def pytest_addoption(parser):
    parser.addoption("--bug-controls", action="store_true",
                     help="also run each script of tests/regression without its trigger")


def pytest_collect_file(file_path, parent):
    # pytest itself passes a file of the command line to pytest_pycollect_makemodule.
    if is_regression_script(file_path) and not parent.session.isinitpath(file_path):
        return ScriptFile.from_parent(parent, path=file_path)
    return None


def pytest_pycollect_makemodule(module_path, parent):
    if is_regression_script(module_path):
        return ScriptFile.from_parent(parent, path=module_path)
    return None
