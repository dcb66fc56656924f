"""`interlock bench` at small scale. No test asserts a speed."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from support.cluster import BINARY, reserve_port
from support.waiting import wait_until

pytestmark = pytest.mark.exclusive_cpus

TIMEOUT_S = 180
SMALL_LOAD = "--nodes 3 --rate 1200 --resources 3000 --warmup 0.2"


def start_bench(arguments, **options):
    return subprocess.Popen(
        [BINARY, "bench", *arguments.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        **options,
    )


def finish_bench(process, expected_status=0):
    with process:
        try:
            output, errors = process.communicate(timeout=TIMEOUT_S)
        finally:
            process.kill()
    assert process.returncode == expected_status, output + errors
    return output or errors


def run_report(arguments, expected_status=0):
    return json.loads(finish_bench(start_bench(arguments + " --json"), expected_status))


def write_trace(directory, text):
    path = directory / "input.trace"
    path.write_text(text)
    return path


def test_acquire_all_variant_commits_every_transaction_on_each_backend():
    report = run_report(
        f"--workload ticketing --acquire-all {SMALL_LOAD} --duration 1 --compare valkey"
    )
    for each in (report, *report["comparisons"]):
        assert each["acquire_all"] and each["aborted_count"] == 0
        assert 180 < each["committed_count"] == report["committed_count"]
    assert "--acquire-all needs" in finish_bench(start_bench("--workload rows --acquire-all"), 2)


def test_ticketing_reports_every_figure_on_each_backend(tmp_path):
    report = run_report(
        f"--workload ticketing {SMALL_LOAD} --duration 1 --history {tmp_path}"
        " --compare valkey --compare none"
    )
    valkey, limit = report["comparisons"]
    for each in (report, valkey, limit):
        assert 150 < each["committed_count"] < 260
        assert each["committed_count"] + each["aborted_count"] == limit["committed_count"]
        assert 0 < each["transaction_lock_time_us"]["p50"]
        assert each["request_latency_us"].keys() >= {"p50", "p99", "p999", "max"}
        assert each["think_overshoot_us"]["count"] == each["committed_count"]
        assert each["idle_round_trip_us"]["count"] == 1000
        assert each["messages_per_request"] > 0 and each["cpu_us_per_request"] > 0
        assert each["eviction_count"] == each["recovery_ms"] == 0
    for each in (report, valkey):
        assert 3000 <= each["live_resources"] < 4000
        assert each["bytes_per_lock"] > 0 and each["memory_timeline"]
        assert (each["violation_count"], each["checked_fraction"]) == (0, 1)
        assert each["checked_request_count"] >= each["request_count"]
    assert limit["violation_count"] is None
    subprocess.run([BINARY, "check", tmp_path], check=True, timeout=TIMEOUT_S)


def test_usage_samples_include_a_worker_that_runs_late():
    process = start_bench(
        f"--workload ticketing {SMALL_LOAD} --duration 1 --backend valkey --json")

    def find_worker_pid():
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if b"\nPPid:\t%d\n" % process.pid in (path / "status").read_bytes():
                    pids.append(int(path.name))
        return len(pids) == 3 and pids[0]

    descriptor = os.pidfd_open(wait_until(find_worker_pid, "the workers have started"))
    with open(descriptor), contextlib.suppress(ProcessLookupError):
        while process.poll() is None:
            signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
            time.sleep(0.2)
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
            time.sleep(0.2)
    samples = json.loads(finish_bench(process))["memory_timeline"]
    # Each worker has a third of these bytes, nearly all of which are allocated before the load.
    sizes = [sample["generator_bytes"] for sample in samples]
    assert len(sizes) == 21 and min(sizes) > 0.8 * max(sizes)


@pytest.mark.parametrize("backend", ["interlock", "valkey"])
def test_rows_counts_only_granted_requests(backend):
    report = run_report(
        f"--workload rows --backend {backend} --nodes 2 --sessions 16 --resources 4"
        " --warmup 0 --duration 0.5"
    )
    assert report["refused_count"] > 0
    assert report["request_count"] == report["committed_count"] > 0
    assert report["requests_per_s"] <= 2 * report["committed_count"]


SESSION_MODELS = ["workers", "threads", "processes", "socket"]


@pytest.mark.parametrize("model", SESSION_MODELS)
def test_session_model_carries_the_whole_load(model):
    report = run_report(f"--workload ticketing {SMALL_LOAD} --duration 1 --sessions 24"
                        f" --session-model {model}")
    assert (report["session_model"], report["violation_count"]) == (model, 0)
    assert 150 < report["committed_count"] < 260
    assert report["aborted_count"] == report["deadlock_count"]
    assert report["failed_node_transaction_count"] == 0
    assert report["checked_request_count"] >= report["request_count"]
    assert 3000 <= report["live_resources"] < 4000


@pytest.mark.parametrize("model", SESSION_MODELS)
def test_session_model_runs_every_step_and_its_victim_is_verified(model, tmp_path):
    trace = write_trace(tmp_path, """nodes 2
        txn 0 0 0 L:EX:a W:1500000 L:EX:b
        txn 0 1 0 L:EX:b W:1500000 L:EX:a
        txn 700000 1 1 T:PR:a C:EX:a U:a P:PR:c L:PR:c C:EX:c U:c
        """)
    report = run_report(f"--trace {trace} --sessions 4 --session-model {model}")
    assert (report["committed_count"], report["deadlock_count"]) == (2, 1)
    assert report["request_count"] == report["checked_request_count"] == 7
    assert report["deadlock_resolution_ms"]["count"] == 1


def test_hot_row_reports_handoffs_as_text():
    text = finish_bench(start_bench("--workload hot-row --nodes 2 --warmup 0 --duration 0.5"))
    assert "handoff (us)" in text and "0 violations" in text


@pytest.mark.parametrize("workload", ["journeys", "journey-legs"])
def test_journeys_have_no_deadlock(workload):
    report = run_report(f"--workload {workload} --nodes 3 --sessions 64 --warmup 0.2 --duration 1")
    assert report["committed_count"] > 0 and report["checked_request_count"] > 0
    assert (report["request_count"] < 2 * report["committed_count"]) == (workload == "journeys")
    assert report["deadlock_count"] == 0


def test_affinity_runs_with_a_policy_setting_and_a_sampled_history():
    report = run_report(
        f"--workload affinity {SMALL_LOAD} --duration 1 --check-fraction 0.25"
        " --set policy.placement=directory_node"
    )
    assert report["request_count"] == 4 * report["committed_count"]
    assert report["checked_fraction"] == 0.25
    assert 0 < report["checked_request_count"] < report["request_count"]


# A stalled node can miss its group's schedule, so these two assert bounds. The history checker
# judges each victim exactly.
def test_hot_table_loses_only_upgraders():
    report = run_report(f"--workload hot-table {SMALL_LOAD} --holders 50 --duration 3")
    hot_table = report["hot_table"]
    for key in ("table_victims_per_group", "row_victims_per_group"):
        assert len(hot_table[key]) == 2 and 0 < max(hot_table[key]) <= 7
    assert hot_table["other_victim_count"] == 0
    assert hot_table["ddl_grant_delay_ms"]["count"] > 0
    assert hot_table["upgrade_resolution_ms"]["count"] > 0


def test_deadlocks_loses_one_member_per_cycle_and_none_per_chain():
    deadlocks = run_report(f"--workload deadlocks {SMALL_LOAD} --duration 1")["deadlocks"]
    assert deadlocks["cycle_count"] == deadlocks["chain_count"] == 200
    assert deadlocks["cycles_with_one_victim"] > 0
    assert deadlocks["cycles_with_several_victims"] == deadlocks["chain_victim_count"] == 0
    assert deadlocks["cycle_resolution_ms"]["count"] > 0


@pytest.mark.parametrize(
    "workload, cycle_count, request_count",
    [
        ("long-cycle", 1, 600),
        ("many-cycles", 300, 1200),
        ("long-queue", 1, 304),
        ("large-transaction", 1, 303),
    ],
)
def test_large_deadlock_loses_one_member_per_cycle(workload, cycle_count, request_count):
    report = run_report(f"--workload {workload} {SMALL_LOAD} --deadlock-size 300 --duration 2")
    deadlocks = report["deadlocks"]
    assert deadlocks["cycle_count"] == deadlocks["cycles_with_one_victim"] == cycle_count
    assert deadlocks["cycle_resolution_ms"]["count"] == cycle_count
    assert report["aborted_count"] == cycle_count + deadlocks["ticketing_victim_count"]
    assert report["request_count"] == report["request_latency_us"]["count"] + request_count
    assert 5 < deadlocks["lock_time_after_closing_us"]["count"] < 40


@pytest.mark.release_only
def test_overload_is_refused_as_retryable_until_the_rate_falls():
    """The third phase leaves a slow machine the time to offer the arrivals of the second."""
    report = run_report(
        "--workload ticketing --nodes 2 --rate 1200 --resources 50000 --warmup 0.2 --duration 5.5"
        " --rate-change 3000000@0.3 --rate-change 1200@1.1 --rate-change 1200@5"
    )
    before, overload, _, after = report["phases"]
    assert overload["retryable_count"] > 0 and overload["committed_count"] > 0
    assert sum(report["refusal_counts"].values()) >= overload["retryable_count"]
    assert overload["transaction_lock_time_us"]["count"] == pytest.approx(400_000, rel=0.02)
    assert overload["committed_lock_time_us"]["count"] == overload["committed_count"]
    for phase in (before, after):
        assert phase["retryable_count"] == 0 < phase["committed_count"]
    assert report["aborted_count"] == report["retryable_count"] + report["deadlock_count"]
    assert report["violation_count"] == report["eviction_count"] == 0


@pytest.mark.parametrize(
    "fault, undo, eviction_count",
    [
        ("kill", "restart", 1),
        ("pause", "resume", 1),
        ("isolate", "heal", 1),
        ("leave", "restart", 0),
    ],
)
def test_failed_node_is_recovered_and_rejoins(tmp_path, fault, undo, eviction_count):
    report = run_report(
        f"--workload ticketing {SMALL_LOAD} --duration 7 --fault {fault}:1@0.5 --fault {undo}:1@4"
        f" --history {tmp_path} --set policy.placement=directory_node"
    )
    assert report["eviction_count"] == eviction_count
    assert report["recovery_ms"] == report["faults"][0]["recovery_ms"] > 0
    assert report["rebuilt_resource_count"] > 500
    assert report["lock_time_after_recovery_us"]["count"] > 0
    assert report["committed_count"] > 1100
    assert len(list(tmp_path.glob("node-1-*"))) == 2


def test_trace_measures_waits_deadlocks_and_its_window(tmp_path):
    """A handoff counts only if its waiter saw `queued`, so the survivor waits 200 ms earlier."""
    trace = write_trace(
        tmp_path,
        """nodes 2
        # measurement_window_us 1000 2000000
        txn 0 0 0 L:EX:held W:1000000
        txn 1000 0 1 L:EX:a W:1000000 L:EX:b
        txn 101000 1 1 L:EX:b W:1100000 L:EX:a
        txn 500000 1 2 T:PR:held C:EX:held U:held L:PR:held C:EX:held U:held W:10
        txn 2000000 1 3 L:EX:late
        """,
    )
    report = run_report(f"--trace {trace}")
    assert (report["committed_count"], report["deadlock_count"]) == (2, 1)
    assert report["request_count"] == 7
    assert report["transaction_lock_time_us"]["p50"] > 400_000
    assert report["transaction_lock_time_us"]["p99"] is None
    assert report["deadlock_resolution_ms"]["count"] == 1
    assert report["handoff_us"]["count"] == 2


def test_waiting_for_a_session_is_lock_time_and_thinking_is_not(tmp_path):
    trace = write_trace(tmp_path, "nodes 1\n" + "txn 0 0 7 L:EX:a W:1000000\n" * 2)
    lock_time = run_report(f"--trace {trace}")["transaction_lock_time_us"]
    assert lock_time["p50"] < 1_000_000 <= lock_time["max"]


def test_trace_counts_transactions_on_a_dead_node_apart(tmp_path):
    trace = write_trace(
        tmp_path,
        """nodes 2
        txn 0 1 0 L:EX:row W:600000000
        txn 500000 0 0 L:EX:row
        fault 1000000 kill 1
        txn 1100000 1 1 L:EX:other
        """,
    )
    report = run_report(f"--trace {trace}")
    assert (report["committed_count"], report["failed_node_transaction_count"]) == (1, 2)
    assert report["eviction_count"] == 1


@pytest.mark.parametrize("model", ["processes", "socket"])
def test_killed_node_releases_no_lock_of_its_session_processes(model, tmp_path):
    """Such a release would let node 0 in while the history still has node 1 as the holder."""
    trace = write_trace(tmp_path, """nodes 2
        txn 0 1 0 L:EX:row W:600000000
        txn 500000 0 0 L:EX:row
        fault 1000000 kill 1
        """)
    report = run_report(f"--trace {trace} --sessions 2 --session-model {model}")
    assert (report["committed_count"], report["violation_count"]) == (1, 0)


def test_trace_line_of_several_megabytes_holds_all_its_locks(tmp_path):
    steps = " ".join(f"L:NL:@0/{index:0100}" for index in range(30_000))
    trace = write_trace(tmp_path, f"nodes 1\ntxn 0 0 0 {steps} W:500000")
    report = run_report(f"--trace {trace}")
    assert report["request_count"] == report["live_resources"] == 30_000


def test_violation_makes_the_exit_status_1(tmp_path):
    trace = write_trace(tmp_path, "nodes 2\ntxn 0 0 0 T:EX:a W:2000000\ntxn 500000 1 0 T:EX:a W:1")
    report = run_report(f"--trace {trace} --backend valkey --valkey-expiry-ms 1", expected_status=1)
    assert report["violation_count"] == 1
    assert report["violations"][0].startswith("exclusion")


@pytest.mark.parametrize(
    "arguments, cause",
    [
        ("", "--workload or --trace"),
        ("--workload flights", "flights is not one of"),
        ("--workload rows --rate nan", "--rate"),
        ("--workload rows --fault kill:8@1", "not an integer from 0 to 7"),
        ("--workload rows --fault kill:1@11", "window ends after 10 s"),
        ("--workload rows --fault kill:1@1 --backend valkey", "interlock backend"),
        ("--workload rows --backend valkey --valkey-program missing/server", "not an executable"),
        ("--workload rows --set policy.colour=red", "colour"),
        ("--workload rows --set placement", "TABLE.KEY=VALUE"),
        ("--workload rows --history .", "not an empty directory"),
        ("--workload large-transaction --duration 5", "--duration 5 is shorter"),
        ("--workload many-cycles --duration 3600", "7200000 cycles"),
        ("--workload rows --rate-change 5@1", "needs an open-loop workload"),
        ("--workload ticketing --rate-change 0@1", "expected RATE@SECONDS"),
        ("--workload ticketing --rate-change 5@2 --rate-change 9@1", "above 2 and below 10"),
        ("--trace missing.trace", "missing.trace"),
        ("--trace input.trace", "line 3"),
    ],
)
def test_bad_input_is_refused_with_its_cause(tmp_path, arguments, cause):
    write_trace(tmp_path, "nodes 1\ntxn 0 0 0 L:EX:a\ntxn 0 0 0 L:ZZ:a\n")
    assert cause in finish_bench(start_bench(arguments, cwd=tmp_path), expected_status=2)


def test_interrupted_run_removes_its_files():
    with tempfile.TemporaryDirectory() as name:
        process = start_bench(
            f"--workload ticketing {SMALL_LOAD} --duration 600", env=os.environ | {"TMPDIR": name}
        )
        wait_until(lambda: list(Path(name).glob("*/history/node-*")), "the load starts")
        process.send_signal(signal.SIGINT)
        assert "interrupted" in finish_bench(process, expected_status=1)
        assert not os.listdir(name)


@pytest.fixture
def config_file():
    """The output of `interlock init` for three nodes on loopback, with its disk running."""
    with contextlib.ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster.toml"
        arguments = []
        for option in ("--disk", "--node", "--node", "--node"):
            reservation = stack.enter_context(reserve_port())
            arguments += [option, f"127.0.0.1:{reservation.getsockname()[1]}"]
        subprocess.run([BINARY, "init", "--config", path, *arguments], check=True)
        disk = stack.enter_context(subprocess.Popen([BINARY, "disk", "--config", path]))
        stack.callback(disk.terminate)
        yield path


def test_hosts_start_together_and_share_their_results(config_file):
    # A host then masters the value blocks that it polls, and leaves while others still need them.
    policy = '[policy]\nremaster_threshold = 1'
    config_file.write_text(config_file.read_text().replace("[policy]", policy))
    arguments = f"--workload ticketing {SMALL_LOAD} --duration 1 --config {config_file} --json"
    hosts = [
        start_bench(f"{arguments} --id {node} --compare valkey --compare none") for node in range(3)
    ]
    reports = [json.loads(finish_bench(host)) for host in hosts]
    assert reports[0]["check_scope"] == "each host"
    for report in reports:
        for each in (report, *report["comparisons"]):
            assert each["missing_nodes"] == []
            local_count = each["local_lock_time_us"]["count"]
            assert 0 < local_count < each["transaction_lock_time_us"]["count"]
            assert 150 < each["committed_count"] < 260
        assert report["transaction_lock_time_us"] == reports[0]["transaction_lock_time_us"]


def test_hosts_restart_in_turn(config_file):
    faults = " ".join(f"--fault leave:{node}@{node / 2} --fault restart:{node}@{node / 2}"
                      for node in range(3))
    arguments = f"--workload ticketing {SMALL_LOAD} --duration 3 --config {config_file} --json"
    for host in [start_bench(f"{arguments} {faults} --id {node}") for node in range(3)]:
        report = json.loads(finish_bench(host))
        assert (report["missing_nodes"], report["eviction_count"]) == ([], 0)
        assert report["rebuilt_resource_count"] > 0
        assert report["conflict_free_request_latency_us"]["count"] > 0
    host = start_bench(f"{arguments} --fault restart:1@1 --id 0")
    assert "a leave and then a restart" in finish_bench(host, expected_status=2)


def test_hosts_kill_and_pause_themselves(config_file):
    arguments = f"--workload ticketing {SMALL_LOAD} --duration 4 --config {config_file} --json"
    faults = "--fault pause:1@0.5 --fault resume:1@0.8 --fault kill:2@3"
    start_time = time.time()
    hosts = [
        start_bench(f"{arguments} {faults} --id {node}",
                    env=os.environ | {"TMPDIR": str(config_file.parent)})
        for node in range(3)
    ]
    finish_bench(hosts[2], expected_status=-signal.SIGKILL)
    reports = [json.loads(finish_bench(host)) for host in hosts[:2]]
    local_reports = [report["local"] for report in reports]
    for report, local in zip(reports, local_reports):
        assert (report["missing_nodes"], report["violation_count"]) == ([2], 0)
        assert report["committed_count"] == sum(each["committed_count"] for each in local_reports)
        assert start_time < local["window_start_unix_s"] < time.time() - 4
    # The timeline's intervals are 100 ms, and the pause covers these two.
    assert [each["commits_per_s"] for each in local_reports[1]["timeline"][6:8]] == [0, 0]


@pytest.mark.parametrize("faults, expected", [
    ("--fault pause:1@1", "a pause and then a later resume"),
    ("--fault pause:1@1 --fault resume:1@1", "a pause and then a later resume"),
    ("--fault kill:1@1 --fault restart:1@2", "a final kill"),
    ("--fault isolate:1@1", "a final kill"),
    ("--fault kill:1@1 --session-model socket", "an embedded node"),
])
def test_hosts_refuse_faults_that_need_a_coordinator(config_file, faults, expected):
    host = start_bench(f"--workload ticketing {SMALL_LOAD} --config {config_file} --id 0 {faults}")
    assert expected in finish_bench(host, expected_status=2)


def test_hosts_with_different_options_are_refused(config_file):
    arguments = f"--workload ticketing {SMALL_LOAD} --config {config_file}"
    hosts = [start_bench(f"{arguments} --id {node} --seed {node // 2}") for node in range(3)]
    for host in hosts:
        assert "other options" in finish_bench(host, expected_status=2)


def test_hosts_report_without_a_host_that_died(config_file, tmp_path):
    arguments = f"--workload ticketing {SMALL_LOAD} --duration 3 --config {config_file} --json"
    hosts = [
        start_bench(
            f"{arguments} --id {node} --history {tmp_path}/{node}",
            env=os.environ | {"TMPDIR": str(config_file.parent)},
        )
        for node in range(3)
    ]
    wait_until(lambda: len(list(tmp_path.glob("*/node-*"))) == 3, "the load starts")
    hosts[2].kill()
    finish_bench(hosts[2], expected_status=-signal.SIGKILL)
    for host in hosts[:2]:
        report = json.loads(finish_bench(host))
        assert (report["missing_nodes"], report["eviction_count"]) == ([2], 1)


def test_signal_ends_a_host_that_waits_for_its_disk(tmp_path):
    with reserve_port() as disk, reserve_port() as node, tempfile.TemporaryDirectory() as name:
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in (disk, node)]
        path = Path(name) / "cluster.toml"
        subprocess.run(
            [BINARY, "init", "--config", path, "--disk", addresses[0], "--node", addresses[1]],
            check=True,
        )
        host = start_bench(f"--workload rows --config {path} --id 0 --history {tmp_path}/history")
        wait_until((tmp_path / "history").exists, "the run starts")
        host.terminate()
        assert "cancel" in finish_bench(host, expected_status=1)
