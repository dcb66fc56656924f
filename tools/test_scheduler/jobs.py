"""Lists the tests of each suite, and divides them into jobs."""

import dataclasses
import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

from .profile import GROUP_SIZE, Profile, get_cpu_demand

REPOSITORY = Path(__file__).resolve().parents[2]
PYTEST_COMMAND = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "-p", "no:xdist"]
# A batch shares the start of pytest and of its module's cluster.
MAX_BATCH_DURATION_S = 15.0
UNMEASURED_DURATION_S = MAX_BATCH_DURATION_S  # It may be long, so it starts early.
SANITIZER_CPU_FACTOR = 2


@dataclasses.dataclass(frozen=True)
class Suite:
    build_directory: str
    has_ctest: bool = False
    pytest_options: tuple[str, ...] = ()
    sanitizer: str | None = None


SANITIZER_OPTIONS = ("-m", "not release_only and not manual")
SUITES = {
    "unit": Suite("build", has_ctest=True),
    "integration": Suite("build", pytest_options=("-m", "not regression_script and not manual",
                                                  "--ignore", "tests/test_audit_run.py")),
    "regression": Suite("build", pytest_options=("-m", "regression_script and not manual")),
    "asan": Suite("build-asan", True, SANITIZER_OPTIONS, "address,undefined"),
    "tsan": Suite("build-tsan", True, SANITIZER_OPTIONS, "thread"),
}


@dataclasses.dataclass(eq=False)
class Job:
    """One process, which runs `test_ids` in sequence."""

    suite_name: str
    test_ids: list[str]
    cpu_demand: float
    duration_s: float
    command: list[str] = dataclasses.field(default_factory=list)
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    directory: Path = REPOSITORY
    is_pytest: bool = False

    def is_shared(self) -> bool:
        return self.cpu_demand < GROUP_SIZE


def get_environment(suite: Suite) -> dict[str, str]:
    environment = {"INTERLOCK_BINARY": str(REPOSITORY / suite.build_directory / "bin/interlock")}
    return environment | ({"INTERLOCK_SANITIZER": suite.sanitizer} if suite.sanitizer else {})


def create_job(suite_name: str, test_id: str, profile: Profile, is_exclusive: bool = False) -> Job:
    usage = profile.get((suite_name, test_id))
    cpu_demand = max(get_cpu_demand(usage), GROUP_SIZE if is_exclusive else 0)
    release_usage = profile.get(("integration", test_id)) or profile.get(("unit", test_id))
    if usage is None and release_usage:
        usage = dataclasses.replace(release_usage,
                                    peak_cores=SANITIZER_CPU_FACTOR * release_usage.peak_cores)
        cpu_demand = max(cpu_demand, get_cpu_demand(usage))
    if suite_name == "regression":
        cpu_demand = min(cpu_demand, GROUP_SIZE)  # The scripts' loads are sized for one group.
    return Job(suite_name, [test_id], cpu_demand,
               usage.duration_s if usage else UNMEASURED_DURATION_S)


def list_ctest_jobs(suite_name: str, profile: Profile) -> list[Job]:
    suite = SUITES[suite_name]
    listing = subprocess.check_output(
        ["ctest", "--test-dir", suite.build_directory, "--label-exclude", "virtual_time",
         "--show-only=json-v1"], cwd=REPOSITORY)
    jobs = []
    for test in json.loads(listing)["tests"]:
        properties = {entry["name"]: entry["value"] for entry in test["properties"]}
        if unsupported := properties.keys() - {"ENVIRONMENT", "LABELS", "WORKING_DIRECTORY"}:
            raise ValueError(f"CTest's {test['name']} has unsupported properties: {unsupported}")
        job = create_job(suite_name, test["name"], profile, is_exclusive=True)
        job.command, job.directory = test["command"], Path(properties["WORKING_DIRECTORY"])
        job.environment = get_environment(suite) | dict(
            entry.split("=", 1) for entry in properties.get("ENVIRONMENT", []))
        jobs.append(job)
    if not jobs:
        raise ValueError(f"CTest lists no test in {suite.build_directory}")
    return jobs


def merge_into_batches(jobs: list[Job]) -> list[Job]:
    """Merges jobs of one pytest module that need the same number of groups."""
    def get_key(job: Job) -> tuple[str, float]:
        return job.test_ids[0].partition("::")[0], job.cpu_demand // GROUP_SIZE

    batches = []
    for _, (first_job, *other_jobs) in itertools.groupby(sorted(jobs, key=get_key), get_key):
        batches.append(first_job)
        for job in other_jobs:
            batch = batches[-1]
            if batch.duration_s + job.duration_s > MAX_BATCH_DURATION_S:
                batches.append(job)
                continue
            batch.test_ids += job.test_ids
            batch.duration_s += job.duration_s
            batch.cpu_demand = max(batch.cpu_demand, job.cpu_demand)
    return batches


def list_pytest_jobs(suite_name: str, profile: Profile, log_directory: Path) -> list[Job]:
    suite = SUITES[suite_name]
    environment = get_environment(suite)
    listing_path = log_directory / f"{suite_name}-tests.json"
    result = subprocess.run(
        [*PYTEST_COMMAND, *suite.pytest_options, "--collect-only", f"--list-to={listing_path}"],
        cwd=REPOSITORY, env=os.environ | environment, text=True, stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT, check=False)
    if result.returncode != 0:
        raise ValueError(f"pytest cannot collect the suite {suite_name}:\n{result.stdout[-8000:]}")
    batches = merge_into_batches([
        create_job(suite_name, test_id, profile, is_exclusive)
        for test_id, is_exclusive in json.loads(listing_path.read_text()).items()])
    for job in batches:
        job.command = [*PYTEST_COMMAND, job.test_ids[0].partition("::")[0]]
        job.environment, job.is_pytest = environment, True
    return batches


def list_jobs(suite_name: str, profile: Profile, log_directory: Path) -> list[Job]:
    if suite_name == "fuzz":
        job = create_job("fuzz", "scripts/fuzz", profile)
        job.command, job.cpu_demand = ["scripts/fuzz"], 2 * GROUP_SIZE  # One CPU per fuzzer.
        return [job]
    suite = SUITES[suite_name]
    return ((list_ctest_jobs(suite_name, profile) if suite.has_ctest else []) +
            (list_pytest_jobs(suite_name, profile, log_directory) if suite.pytest_options else []))
