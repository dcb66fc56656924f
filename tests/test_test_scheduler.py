"""tools/test_scheduler runs each test once, within its CPUs, and reports every failure."""

import collections
import os
import random
import sys

import pytest
from test_scheduler.__main__ import run_jobs
from test_scheduler.cpu_accounting import Sample, compute_usage
from test_scheduler.cpu_pool import CpuPool
from test_scheduler.jobs import PYTEST_COMMAND, Job, create_job, merge_into_batches
from test_scheduler.profile import Usage, load_profile, save_profile

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("cpu_count", [1, 2, 4, 6, 8, 12, 32])
def test_pool_starts_each_job_once_and_never_exceeds_a_group(cpu_count):
    for generator in map(random.Random, range(100)):
        demands = generator.sample([1, 1.3, 2, 4, 8], generator.randint(1, 5))
        jobs = [Job("unit", [], generator.choice(demands), generator.uniform(0, 100))
                for _ in range(generator.randint(1, 60))]
        pool, running, started = CpuPool(list(range(cpu_count)), jobs), {}, []
        while True:
            while allocation := pool.allocate_job():
                job, running[job] = allocation
                started.append(job)
                assert len(running[job]) >= min(job.cpu_demand, cpu_count // 4 * 4 or cpu_count)
                neighbors = [other for other in running if set(running[other]) & set(running[job])]
                assert neighbors == [job] or (
                    all(other.cpu_demand <= 2 for other in neighbors)
                    and sum(other.cpu_demand for other in neighbors) <= len(running[job]))
            if not running:
                break
            pool.release_job(job := generator.choice(list(running)))
            del running[job]
        assert collections.Counter(started) == collections.Counter(jobs)


def test_idle_jobs_share_a_group_longest_first():
    pool = CpuPool([0, 1, 2, 3], [Job("unit", [], 1, duration_s) for duration_s in range(6)])
    assert [job.duration_s for job, _ in iter(pool.allocate_job, None)] == [5, 4, 3, 2]


def test_shared_jobs_use_the_group_that_large_jobs_leave():
    pool = CpuPool(list(range(12)), [Job("unit", [], demand, 10) for demand in (8, 8, 8, 1)])
    assert [job.cpu_demand for job, _ in iter(pool.allocate_job, None)] == [8, 1]


def test_only_a_test_that_was_measured_as_idle_shares_its_cpus():
    profile = {("integration", "idle"): Usage(1, 0.1, 0.5), ("integration", "load"): Usage(1, 1, 3)}
    assert create_job("integration", "idle", profile).is_shared()
    assert not create_job("integration", "idle", profile, is_exclusive=True).is_shared()
    assert not create_job("integration", "load", profile).is_shared()
    assert not create_job("integration", "new", profile).is_shared()
    assert not create_job("asan", "idle", profile).is_shared()


def test_batches_keep_every_test_and_mix_no_modules_or_demands():
    jobs = [Job("asan", [test_id], demand, duration_s) for test_id, demand, duration_s in [
        ("a::1", 1, 5), ("b::1", 1, 5), ("a::2", 4, 5), ("a::3", 1.2, 5), ("a::4", 1, 10)]]
    assert [(job.test_ids, job.cpu_demand) for job in merge_into_batches(jobs)] == [
        (["a::1", "a::3"], 1.2), (["a::4"], 1), (["a::2"], 4), (["b::1"], 1)]


def test_peak_shows_a_burst_in_an_idle_test():
    samples = [Sample(index / 2, cpu_s) for index, cpu_s in enumerate([0, 0, 2, 4] + [4] * 17)]
    assert compute_usage(samples, 0, 10) == Usage(10, 0.4, 4)
    assert compute_usage(samples, 5, 10) == Usage(5, 0, 0)


def test_profile_is_read_as_it_was_written(tmp_path):
    profile = {("asan", "a.py::b[c d]"): Usage(1.5, 0.5, 2)}
    save_profile(tmp_path / "profile", profile)
    assert load_profile(tmp_path / "profile") == profile


def test_failed_killed_and_incomplete_jobs_fail_once_with_the_steal(tmp_path, capsys):
    test_id = f"tests/test_test_scheduler.py::{test_peak_shows_a_burst_in_an_idle_test.__name__}"
    pytest_command = [*PYTEST_COMMAND, __file__]
    source = f"import os; assert os.sched_getaffinity(0) <= {os.sched_getaffinity(0)}"
    passing = [Job("unit", ["python"], 4, 1, [sys.executable, "-c", source]),
               Job("asan", [test_id], 4, 1, pytest_command, {"PYTEST_ADDOPTS": ""}, is_pytest=True)]
    failing = [Job("unit", ["exit"], 4, 1, ["sh", "-c", f"echo run >> {tmp_path}/runs; exit 1"]),
               Job("unit", ["kill"], 4, 1, ["sh", "-c", "kill -KILL $$"]),
               Job("tsan", [test_id, "absent"], 4, 1, pytest_command, is_pytest=True)]
    profile, failed_jobs = run_jobs(passing + failing, 2, tmp_path)
    assert set(failed_jobs) == set(failing)
    assert [key for key in profile if key[0] == "asan"] == [("asan", test_id)]
    assert (tmp_path / "runs").read_text() == "run\n"
    assert capsys.readouterr().out.count("cpu_steal=") == len(failing)
