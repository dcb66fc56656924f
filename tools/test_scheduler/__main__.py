"""Runs the real-time tests of the given suites, each on reserved CPUs. No test is repeated."""

import argparse
import collections
import os
import sys
import time
from pathlib import Path

from .cpu_accounting import SAMPLE_INTERVAL_S, ProcessTable
from .cpu_pool import CpuPool
from .jobs import REPOSITORY, SUITES, Job, list_jobs
from .profile import Profile, load_profile, save_profile
from .running_job import RunningJob

PROFILE_PATH = REPOSITORY / "tests/profile.tsv"
POLL_INTERVAL_S = 0.05


def run_jobs(jobs: list[Job], max_job_count: int, log_directory: Path) -> tuple[Profile, list[Job]]:
    """Returns the measured usage and the failed jobs."""
    pool = CpuPool(sorted(os.sched_getaffinity(0)), jobs)
    running_jobs: list[RunningJob] = []
    profile: Profile = {}
    failed_jobs = []
    started_count, sample_time = 0, time.monotonic()
    while started_count < len(jobs) or running_jobs:
        while len(running_jobs) < max_job_count and (allocation := pool.allocate_job()):
            started_count += 1
            log_path = log_directory / f"{allocation[0].suite_name}-job-{started_count}.log"
            running_jobs.append(RunningJob(*allocation, log_path))
            if started_count % 100 == 0:
                print(f"started {started_count} of {len(jobs)} jobs", flush=True)
        time.sleep(POLL_INTERVAL_S)
        if time.monotonic() >= sample_time + SAMPLE_INTERVAL_S:
            sample_time, table = time.monotonic(), ProcessTable()
            for running_job in running_jobs:
                running_job.add_sample(table)
        for running_job in list(filter(RunningJob.has_exited, running_jobs)):
            running_jobs.remove(running_job)
            job = running_job.job
            pool.release_job(job)
            usages, failure = running_job.finish()
            profile |= usages
            if failure:
                failed_jobs.append(job)
                print(f"{running_job.log_path.read_text(errors='replace')}\n"
                      f"=== FAILED {job.suite_name} {job.test_ids[0].partition('::')[0]}: "
                      f"{failure}; log: {running_job.log_path}", flush=True)
    return profile, failed_jobs


def main() -> int:
    parser = argparse.ArgumentParser(prog="test_scheduler", description=__doc__)
    parser.add_argument("--log-directory", type=Path, required=True)
    parser.add_argument("--max-job-count", type=int, required=True)
    parser.add_argument("suites", nargs="+", choices=[*SUITES, "fuzz"])
    options = parser.parse_args()
    log_directory = options.log_directory.resolve()
    stored_profile = load_profile(PROFILE_PATH)
    try:
        jobs = [job for name in options.suites
                for job in list_jobs(name, stored_profile, log_directory)]
    except ValueError as error:
        sys.exit(f"test_scheduler: {error}")
    profile, failed_jobs = run_jobs(jobs, options.max_job_count, log_directory)
    other_profile = {key: usage for key, usage in stored_profile.items()
                     if key[0] not in options.suites}
    save_profile(log_directory / PROFILE_PATH.name, other_profile | profile)
    test_counts = collections.Counter(suite_name for suite_name, _ in profile)
    failure_counts = collections.Counter(job.suite_name for job in failed_jobs)
    for name in options.suites:
        print(f"{name:12} {test_counts[name]:5} tests, {failure_counts[name]} failed jobs")
    return int(bool(failed_jobs))


if __name__ == "__main__":
    sys.exit(main())
