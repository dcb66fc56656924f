"""The trace generators, and the driver of scripts/benchmark."""

import json
import math
import subprocess
import sys
from pathlib import Path

import pytest

from measurement import tables
from measurement.cases import create_cases
from measurement.figures import get_figure, summarize_runs
from measurement.programs import summarize_disturbance
from support.cluster import BINARY

ROOT = Path(__file__).parent.parent


def generate_trace(workload, seed=1):
    return subprocess.check_output(
        [sys.executable, ROOT / "tools/workloads/generate_trace.py", workload, "--nodes", "2",
         "--duration", "0.2", "--transactions-per-s", "200", "--seed", str(seed)],
        encoding="latin-1")


def replay_trace(trace):
    return json.loads(subprocess.check_output(
        [BINARY, "bench", "--json", "--trace", "/dev/stdin", "--set",
         "timing.suspicion_timeout_ms=10000"], input=trace, encoding="latin-1"))


@pytest.mark.parametrize("workload",
                         ["order-entry", "page-cache", "recalled-table", "shifting-affinity",
                          "long-transactions", "tree-index"])
def test_trace_depends_on_seed_and_replays_without_abort(workload):
    trace = generate_trace(workload)
    assert trace == generate_trace(workload) != generate_trace(workload, seed=2)
    report = replay_trace(trace)
    assert report["committed_count"] > 0
    assert (report["aborted_count"], report["violation_count"]) == (0, 0)


@pytest.mark.parametrize("workload", ["ledger", "ride-dispatch"])
def test_unrelated_transactions_of_a_trace_are_counted_separately(workload):
    trace = generate_trace(workload)
    report = replay_trace(trace)
    lines = [line.split(" ") for line in trace.split("\n")[2:-1]]
    keywords = [fields[0] for fields in lines if int(fields[1]) >= 1_000_000]
    assert report["committed_count"] + report["deadlock_count"] == keywords.count("txn") > 0
    assert report["committed_lock_time_us"]["count"] == report["committed_count"]
    assert report["unrelated"]["committed_count"] == keywords.count("unrelated") > 0
    assert (report["failed_node_transaction_count"], report["violation_count"]) == (0, 0)


def test_order_entry_has_documented_sizes():
    for line in generate_trace("order-entry").splitlines()[2:]:
        names = [step[5:] for step in line.split() if step.startswith("L:")]
        assert 10 <= len(names) <= 60
        assert all(60 <= len(name) <= 200 for name in names)


def test_worst_run_is_lowest_rate_and_highest_latency():
    runs = [{"requests_per_s": rate, "p99": get_figure({"time": {"p99": latency}}, "time.p99")}
            for rate, latency in ((30, 5), (10, None), (20, 7))]
    assert list(summarize_runs(runs)) == [("requests_per_s", 20, 10), ("p99", 7, math.inf)]


@pytest.mark.parametrize("p99s_us, expected_above_target_s, expected_doubled_s", [
    ((2000, 2000, 9000, 5000, 2000), 1, 2),
    ((2000, 2000, 2000, 2000, 2000), 0, 0),
    ((7000, 7000, None, 7000, 7000), math.inf, 1),
])
def test_disturbance_lasts_until_the_last_slow_interval(p99s_us, expected_above_target_s,
                                                        expected_doubled_s):
    figures = summarize_disturbance({
        "duration_s": 5, "faults": [{"time_s": 2}],
        "timeline": [{"time_s": time_s, "lock_time_p99_us": p99_us}
                     for time_s, p99_us in enumerate(p99s_us)]})
    assert figures["steady_p99_us"] == p99s_us[0]
    assert figures["above_target_s"] == expected_above_target_s
    assert figures["doubled_s"] == expected_doubled_s


def test_case_names_are_unique():
    names = [case.name for case in create_cases()]
    assert len(names) == len(set(names))


def test_unknown_pattern_is_refused():
    result = subprocess.run([ROOT / "scripts/benchmark", "--binary", BINARY, "missing/*"],
                            capture_output=True, text=True)
    assert result.returncode == 2
    assert "no case matches 'missing/*'" in result.stderr


def test_tables_of_the_manual_show_the_median_and_the_worst_run():
    cells = tables.list_cells()
    assert {cell.case for cell in cells} <= {case.name for case in create_cases()}
    runs = [{cell.figure: value for cell in cells} for value in (400, 9000, 500)]
    text = tables.replace_tables("<!-- table: sessions -->\n| old |\n\nText\n",
                                 {cell.case: runs for cell in cells})
    assert text.endswith("| `socket` | 0.5 | 9 |\n\nText\n") and "old" not in text


@pytest.mark.parametrize("options", [[], ["--orphans"]])
def test_benchmark_of_prepared_transactions_runs_every_phase(options):
    report = json.loads(subprocess.check_output(
        [BINARY.with_name("prepared_benchmark"), "--nodes", "3", "--locks", "3000", "--rate", "300",
         "--duration", "0.3", "--settle", "0", *options]))
    assert report["lock_count"] == 3000
    assert report["prepare"]["p99_ms"] > 0 and report["cold_start"]["every_node_grants_ms"] > 0


@pytest.mark.parametrize("options", [[], ["--locks-per-transaction", "500"]])
def test_load_benchmark_runs_every_phase(options):
    report = json.loads(subprocess.check_output(
        [BINARY.with_name("load_benchmark"), "--nodes", "3", "--locks", "3000", *options]))
    assert report["lock_count"] == 3000
    assert all(report[phase]["max_step_us"] > 0 for phase in ("load", "convert", "release"))
