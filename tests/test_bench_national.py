"""The workload `national` and `--round-trip-us`, at small scale. No test asserts a speed."""

import pytest

from test_bench import finish_bench, run_report, start_bench

SMALL_SALE = "--workload national --nodes 3 --rate 3000 --resources 3000 --warmup 0.2"


@pytest.mark.parametrize("session_model", ["queue", "processes"])
def test_cached_locks_yield_to_transactions(session_model):
    report = run_report(f"{SMALL_SALE} --duration 1.5 --sessions 24 --round-trip-us 2000"
                        f" --session-model {session_model}")
    assert report["names"] == "hashed"
    assert report["committed_count"] > 250 and report["aborted_count"] == 0
    assert report["lock_count"] >= 3000
    assert min(report["page_cache"].values()) > 0
    assert report["idle_round_trip_us"]["p50"] >= 2000
    assert (report["violation_count"], report["checked_fraction"]) == (0, 1)
    assert report["checked_request_count"] >= report["request_count"] + 3000


@pytest.mark.parametrize("backend", ["valkey", "none"])
def test_round_trip_delays_the_other_backends(backend):
    report = run_report(f"{SMALL_SALE} --duration 0.3 --round-trip-us 2000 --backend {backend}")
    assert report["committed_count"] > 0 and report["aborted_count"] == 0
    assert report["idle_round_trip_us"]["p50"] >= 2000


@pytest.mark.parametrize("action", ["kill", "leave"])
def test_history_has_no_violation_through_a_restart(action):
    report = run_report(f"{SMALL_SALE} --duration 2 --fault {action}:1@0.2 --fault restart:1@0.8")
    assert report["recovery_ms"] is not None
    assert report["conflict_free_request_latency_us"]["count"] > 0
    for figure in ("count", "max"):
        assert (report["survivor_request_latency_us"][figure]
                >= report["conflict_free_request_latency_us"][figure])
    assert report["survivor_retryable_count"] <= report["retryable_count"]
    assert report["violation_count"] == report["deadlock_count"] == 0


@pytest.mark.parametrize("arguments, expected_message", [
    ("--resources 999", "below the 1000 resident locks"),
    ("--resident-mode EX", "--resident-mode does not apply"),
    ("--round-trip-us -1", "--round-trip-us"),
])
def test_invalid_option_is_refused(arguments, expected_message):
    assert expected_message in finish_bench(start_bench(f"--workload national {arguments}"), 2)
