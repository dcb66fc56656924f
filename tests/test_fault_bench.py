"""Faults in `interlock bench`, whose history checker judges the five promises."""

import json
import os

import pytest

from support.cluster import run_interlock
from support.fault_cluster import FAULT_TIMING

pytestmark = pytest.mark.exclusive_cpus

BENCH_TIMEOUT = 180
# The promises are about the default timing. Only a sanitizer's slowdown gets longer periods.
SANITIZER_TIMING = [
    f"--set=timing.{line.replace(' ', '')}" for line in FAULT_TIMING.splitlines()[1:]]
TIMING = SANITIZER_TIMING if os.environ.get("INTERLOCK_SANITIZER") else []
LOAD = ["--nodes", 8, "--rate", 4000, "--resources", 20_000, "--holders", 100, "--warmup", 0.2]


def run_checked_bench(*arguments, faults=()):
    """Returns the report of a run in which no promise was broken and every transaction ended."""
    fault_options = [word for fault in faults for word in ("--fault", fault)]
    result = run_interlock("bench", *arguments, *TIMING, *fault_options, "--json",
                           timeout=BENCH_TIMEOUT)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert result.returncode == 0, report["violations"][:3]
    assert (report["violation_count"], report["checked_fraction"]) == (0, 1)
    assert report["checked_request_count"] > 0
    assert report["unfinished_count"] == report["error_count"] == report["retryable_count"] == 0
    assert report["recovery_ms"] < 10_000
    return report


@pytest.mark.release_only
@pytest.mark.parametrize("workload, faults, eviction_count", [
    ("ticketing", ["isolate:1,2,4,7@0.5", "heal:1,2,4,7@3.5"], 4),
    ("ticketing", ["kill:0@0.5", "kill:1@0.6", "kill:2@0.8", "restart:0,1,2@3"], 3),
    ("affinity", ["pause:2@0.5", "kill:5@1.6", "resume:2@3.5"], 2),
    ("hot-table", ["kill:3@1.9", "restart:3@3"], 1),
    ("deadlocks", ["kill:0@1", "restart:0@3"], 1),
], ids=["split", "kills_during_rebuilds", "pause_and_kill", "hot_table", "deadlocks"])
def test_workload_keeps_every_promise(workload, faults, eviction_count):
    report = run_checked_bench("--workload", workload, *LOAD, "--duration", 5, faults=faults)
    assert report["eviction_count"] == eviction_count


@pytest.mark.release_only
def test_rolling_restart_fails_no_transaction():
    faults = [f"{action}:{node_id}@{0.75 * node_id}"
              for node_id in range(8) for action in ("leave", "restart")]
    report = run_checked_bench("--workload", "affinity", *LOAD, "--duration", 7, faults=faults)
    assert report["eviction_count"] == report["aborted_count"] == 0
    assert report["failed_node_transaction_count"] == 0


@pytest.mark.parametrize("fault, undo", [
    ("kill", "restart"), ("pause", "resume"), ("isolate", "heal")])
def test_trace_fault_hands_the_lock_to_the_waiter_and_the_node_returns(tmp_path, fault, undo):
    trace = tmp_path / "faults.trace"
    trace.write_text(f"""nodes 3
        txn 0 2 0 L:EX:@2/row W:600000000
        txn 0 0 0 L:EX:@2/kept W:5000000
        txn 500000 1 0 L:EX:@2/row
        txn 500000 1 1 L:PR:@2/kept
        fault 1000000 {fault} 2
        fault 5000000 {undo} 2
        txn 10000000 2 1 L:EX:@2/row
        """)
    report = run_checked_bench("--trace", trace)
    assert (report["committed_count"], report["failed_node_transaction_count"]) == (4, 1)
    assert report["eviction_count"] == 1


@pytest.mark.parametrize("model", ["queue", "processes", "socket"])
def test_stall_sums_the_survivors_lock_times_through_the_recovery_handler(tmp_path, model):
    trace = tmp_path / "handler.trace"
    trace.write_text("""nodes 3
        txn 0 2 0 L:EX:first L:EX:second W:600000000
        txn 500000 0 0 L:EX:first
        fault 1000000 kill 2
        txn 1000000 1 0 L:EX:second W:1000000
        """)
    sessions = [] if model == "queue" else ["--session-model", model, "--sessions", 6]
    report = run_checked_bench("--trace", trace, "--recovery-handler-ms", 2000, *sessions)
    assert report["survivor_lock_time_us"]["count"] == 1
    assert report["stall_seconds"] >= 2
    assert report["stall_seconds"] == pytest.approx(
        report["survivor_lock_time_us"]["max"] / 1e6, abs=0.001)


@pytest.mark.release_only
def test_periodic_and_slowing_faults_keep_every_promise():
    report = run_checked_bench(
        "--workload", "ticketing", *LOAD, "--duration", 2, "--resident-mode", "EX",
        faults=["pause:master@0/0.5", "resume:master@0.1/0.5", "drop:master@1", "heal:master@1.5"])
    pauses = [fault for fault in report["faults"] if fault["action"] == "pause"]
    assert [fault["time_s"] for fault in pauses] == [0, 0.5, 1, 1.5]
    assert report["conflict_free_request_latency_us"]["count"] > 0
    assert len(report["timeline"]) == 20
    assert report["stall_seconds"] == pytest.approx(
        sum(interval["lock_seconds"] for interval in report["timeline"]), abs=0.02)


@pytest.mark.release_only
@pytest.mark.parametrize("model", ["threads", "processes", "socket"])
def test_blocking_sessions_move_to_the_survivors(model):
    report = run_checked_bench(
        "--workload", "ticketing", "--session-model", model, "--nodes", 4, "--sessions", 200,
        "--rate", 3000, "--resources", 20_000, "--warmup", 0.2, "--duration", 5,
        faults=["kill:0@0.3", "pause:1@0.6", "restart:0@2.5", "resume:1@3", "leave:2@3.5"])
    assert report["eviction_count"] == 2
    # 2,500 transactions arrive.
    assert report["committed_count"] > 2300


@pytest.mark.parametrize("model", ["queue", "threads", "processes"])
def test_work_time_uses_the_cpu_of_the_generator(model):
    report = run_checked_bench(
        "--workload", "affinity", "--session-model", model, "--nodes", 2, "--sessions", 32,
        "--rate", 400, "--work-us", 4000, "--warmup", 0.2, "--duration", 2)
    # A transaction has four requests.
    assert report["cpu_us_per_request"] > 900
    if model != "queue":
        assert report["generator_cpu_us_per_request"] > 700
        assert report["cpu_us_per_request"] == pytest.approx(
            report["generator_cpu_us_per_request"] + report["product_cpu_us_per_request"], 0.01)


@pytest.mark.release_only
@pytest.mark.parametrize("model", ["processes", "socket"])
def test_network_faults_reach_the_node_of_session_processes(model):
    report = run_checked_bench(
        "--workload", "ticketing", "--session-model", model, "--nodes", 3, "--sessions", 60,
        "--rate", 1000, "--resources", 20_000, "--warmup", 0.2, "--duration", 4,
        faults=["drop:2@0.1", "isolate:2@0.5", "heal:2@3.5"])
    assert report["eviction_count"] == 1


def test_faults_of_each_voter_evict_nobody():
    faults = ["kill-voter:0@0.2", "restart-voter:0@1.4", "pause-voter:1@3", "resume-voter:1@4.2",
              "restart-voter:2@4.8"]
    report = run_checked_bench("--workload", "ticketing", *LOAD, "--voters", 3, "--duration", 5,
                               faults=faults)
    assert [fault["action"] for fault in report["faults"]] == [
        fault.split(":")[0] for fault in faults]
    assert report["eviction_count"] == 0
