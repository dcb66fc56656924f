"""A process that keeps running while its node hangs, dies, leaves or loses the disk."""

import contextlib
import pathlib
import select
import signal
import subprocess
import time

import pytest

from support.cluster import BINARY, pause_process, run_interlock
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

# A paused node loses its lease, and stays a member.
NO_EVICTION = "[timing]\nsuspicion_timeout_ms = 30000\n"
# Below the 7.5 s after which any request ends.
PROMPT_S = 5


class AttachedProcess:
    """The program tests/attached/run_calls.cpp."""

    def __init__(self, process):
        self.process = process

    def send_call(self, line):
        print(line, file=self.process.stdin, flush=True)

    def read_outcome(self, timeout=TIMEOUT):
        assert select.select([self.process.stdout], [], [], timeout)[0], "the call did not return"
        return self.process.stdout.readline().strip()

    def run_call(self, line, timeout=TIMEOUT):
        self.send_call(line)
        return self.read_outcome(timeout)


@pytest.fixture
def attach():
    def start_process(cluster, node_id, prefix=(), expected="ok"):
        process = stack.enter_context(subprocess.Popen(
            [*prefix, BINARY.with_name("run_calls"), cluster.get_socket_file(node_id)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        stack.callback(process.kill)
        assert AttachedProcess(process).read_outcome(20) == expected
        return AttachedProcess(process)

    with contextlib.ExitStack() as stack:
        yield start_process


def list_grantable_modes(client, name):
    return [mode for mode in ("CR", "CW", "PR", "EX") if client.can_lock(name, mode)]


@pytest.mark.parametrize("offset_s", [-30, 30])
def test_lease_is_exact_in_another_time_namespace(create_cluster, attach, offset_s):
    cluster = create_cluster(1, NO_EVICTION).start()
    process = attach(cluster, 0, ("unshare", "--map-root-user", "--time", "--kill-child",
                                  f"--boottime={offset_s}"))
    assert process.run_call("acquire row CW") == "ok"
    assert float(process.run_call("lease")) <= 0.3
    cluster.pause_node(0)
    time.sleep(0.3)
    assert process.run_call("lease") == "0"


def test_every_call_fails_once_the_node_is_dead(create_cluster, attach):
    cluster = create_cluster(1, NO_EVICTION).start()
    process = attach(cluster, 0)
    assert process.run_call("acquire row EX") == "ok"
    cluster.stop_node(0, signal.SIGKILL)
    assert [*map(process.run_call, ["begin", "end", "lease"])] == ["fenced", "fenced", "0"]


def test_requests_end_on_time_and_are_undone_while_the_node_hangs(create_cluster, attach):
    cluster = create_cluster(1, NO_EVICTION).start()
    process = attach(cluster, 0)
    kept_names = ["converted", "held", "exchanged", "polled"]
    for name in [*kept_names, "lowered"]:
        assert process.run_call(f"acquire {name} PR") == "ok"
    cluster.pause_node(0)
    for call, expected in [
            ("acquire new/1 EX 100", "timeout"), ("convert converted EX 100", "timeout"),
            ("hold held EX 100", "timeout"), ("hold new/1 EX 100", "timeout"),
            ("convert exchanged CW 100", "timeout"), ("convert lowered NL 100", "ok"),
            ("request_conversion polled EX 100", "ok"),
            ("request_conversion polled NL 100", "invalid_argument"), ("poll", "timeout"),
            ("request new/2 EX 100", "ok"), ("select", "timeout"),
            ("request new/3 EX", "ok"), ("cancel new/3", "ok"), ("select", "cancelled")]:
        assert process.run_call(call, PROMPT_S) == expected, call
    assert process.run_call("acquire new/4 EX", 10) == "retryable"
    cluster.resume_node(0)

    assert process.run_call("set_value held") == "invalid_argument"
    client = cluster.connect(0)
    for name in kept_names:
        assert list_grantable_modes(client, name) == ["CR", "PR"], name
    for name in ["lowered", "new/1", "new/2", "new/3", "new/4"]:
        assert client.can_lock(name), name
    assert [*map(process.run_call, ["request new/5 EX", "select"])] == ["ok", "ok"]


@pytest.mark.parametrize("call, settings", [("acquire_in_new_thread", ""),
                                            ("acquire", "[limits]\nmax_lock_count = 2\n")])
def test_request_that_first_needs_a_reply_times_out_while_the_node_hangs(create_cluster, attach,
                                                                         call, settings):
    cluster = create_cluster(1, NO_EVICTION + settings).start()
    process = attach(cluster, 0)
    assert process.run_call("acquire first EX") == "ok"
    cluster.pause_node(0)
    assert process.run_call(f"{call} row EX 100", PROMPT_S) == "timeout"
    cluster.resume_node(0)
    assert process.run_call(f"{call} row EX") == "ok"


def test_repeated_refusal_at_a_limit_needs_no_reply(create_cluster, attach):
    cluster = create_cluster(1, NO_EVICTION + "[limits]\nmax_lock_count = 1\n").start()
    process = attach(cluster, 0)
    assert process.run_call("acquire first EX") == "ok"
    assert process.run_call("acquire row EX") == "retryable"
    cluster.pause_node(0)
    assert process.run_call("acquire row EX 100") == "retryable"
    cluster.resume_node(0)
    assert cluster.get_info(0)["retryable_count"] == 2


def test_requests_time_out_without_handles_or_ring_space_while_the_node_hangs(create_cluster,
                                                                              attach):
    cluster = create_cluster(1, NO_EVICTION).start()
    process = attach(cluster, 0)
    for name in ("converted", "lowered"):
        assert process.run_call(f"acquire {name} PR") == "ok"
    cluster.pause_node(0)
    # A process starts with 64 handles, and a ring holds fewer than 800 operations.
    for call in ["acquire new EX 0"] * 300 + ["convert converted EX 0"] * 1000:
        assert process.run_call(call, PROMPT_S) == "timeout", call
    for call, expected in [("begin", "ok"), ("request new EX 0", "timeout"),
                           ("request_conversion converted EX 0", "ok"), ("poll", "timeout"),
                           ("convert lowered NL 0", "ok")]:
        assert process.run_call(call, PROMPT_S) == expected, call
    cluster.resume_node(0)

    assert process.run_call("set_value converted") == "invalid_argument"
    client = cluster.connect(0)
    assert list_grantable_modes(client, "converted") == ["CR", "PR"]
    assert client.can_lock("new") and client.can_lock("lowered")
    assert process.run_call("acquire new EX") == "ok"


@pytest.mark.bug("API-60")
def test_timeout_includes_a_hang_that_ends_before_it(create_cluster, attach):
    cluster = create_cluster(1, NO_EVICTION).start()
    cluster.connect(0).acquire_lock("row", "CR")
    processes = {call: attach(cluster, 0) for call in ("acquire", "request", "convert", "hold")}
    for call in ("convert", "hold"):
        assert processes[call].run_call("acquire row NL") == "ok"
    cluster.pause_node(0)
    deadline = time.monotonic() + 4
    for call, process in processes.items():
        process.send_call(f"{call} row EX 4000")
    assert processes["request"].read_outcome() == "ok"
    processes["request"].send_call("poll")
    time.sleep(3)
    cluster.resume_node(0)
    for call, process in processes.items():
        assert process.read_outcome() == "timeout", call
        assert 0 <= time.monotonic() - deadline < 2, call


def test_other_calls_end_and_the_node_is_fenced_after_a_long_hang(create_cluster, attach):
    cluster = create_cluster(1).start()
    incarnation = cluster.get_info(0)["incarnation"]
    processes = {call: attach(cluster, 0) for call in ("write", "set_value")}
    for call, process in processes.items():
        assert process.run_call(f"acquire {call} EX") == "ok"
    cluster.pause_node(0)
    deadline = time.monotonic() + 10
    for call, process in processes.items():
        process.send_call(f"{call} {call}")
    attach(cluster, 0, expected="timeout")
    outcomes = {call: process.read_outcome(max(deadline - time.monotonic(), 0) + 2)
                for call, process in processes.items()}
    assert "T (stopped)" in pathlib.Path(f"/proc/{cluster.nodes[0].pid}/status").read_text()
    assert outcomes == {"write": "fenced", "set_value": "fenced"}
    cluster.resume_node(0)
    wait_until(lambda: cluster.get_info(0).get("incarnation", 0) > incarnation, "node 0 rejoins")


@pytest.mark.parametrize("held_mode, mode", [("PR", "CW"), ("CW", "PR")])
def test_conversion_between_pr_and_cw_times_out_in_a_disk_outage(create_cluster, attach, held_mode,
                                                                 mode):
    cluster = create_cluster(2, NO_EVICTION).start()
    process = attach(cluster, 0)
    assert process.run_call(f"acquire @1/table {held_mode}") == "ok"
    assert process.run_call(f"request_conversion @1/table {mode} 1000") == "ok"
    wait_until(lambda: cluster.get_info(0)["grant_count"] == 2, "the node has the grant")
    pause_process(cluster.disk)
    wait_until(lambda: process.run_call("lease") == "0", "the lease has lapsed")
    assert process.run_call("poll", PROMPT_S) == "timeout"
    cluster.disk.send_signal(signal.SIGCONT)
    assert list_grantable_modes(cluster.connect(1), "@1/table") == ["CR", held_mode]


def test_end_fails_after_the_disk_has_refused_a_write(create_cluster, attach):
    # The node then learns of its eviction from its data connection first.
    cluster = create_cluster(
        2, f"{NO_EVICTION}renewal_interval_ms = 500\nlease_period_ms = 2000\n").start()
    process = attach(cluster, 0)
    assert process.run_call("acquire @1/row EX") == "ok"
    process.send_call("write_and_end")
    assert run_interlock("evict", 0, "--config", cluster.config_file).returncode == 0
    assert process.read_outcome() == "fenced"


def test_sigterm_lets_running_transactions_commit(create_cluster, attach):
    cluster = create_cluster(2, f"{NO_EVICTION}[sessions]\nleave_grace_period_ms = 60000\n").start()
    process, client = attach(cluster, 0), cluster.connect(0)
    assert process.run_call("acquire row/1 EX") == "ok"
    client.acquire_lock("row/2", "EX")
    cluster.nodes[0].terminate()
    wait_until(lambda: process.run_call("begin") == "retryable", "new transactions are refused")
    assert get_error_code(cluster.connect(0).run_command("LOCK", "row/3", "EX")) == "TRYAGAIN"
    assert [*map(process.run_call, ["write", "end"])] == ["ok", "ok"]
    assert client.run_command("DISK.WRITE", 0, "bytes", "row/2") == "OK"
    assert client.run_command("TXN.END") == 1
    assert cluster.nodes[0].wait(20) == 0


@pytest.mark.parametrize("is_attached", [False, True])
@pytest.mark.parametrize("cause", ["leave", "idle_timeout"])
def test_lock_of_a_live_session_stays_until_its_lease_expires(create_cluster, attach, is_attached,
                                                              cause):
    setting = {"leave": "", "idle_timeout": "[sessions]\nidle_transaction_timeout_ms = 500\n"}
    cluster = create_cluster(2, f"{NO_EVICTION}lease_period_ms = 2000\n{setting[cause]}").start()
    if is_attached:
        process = attach(cluster, 0)
        assert process.run_call("acquire row PR") == "ok"
        expiry = time.monotonic() + float(process.run_call("lease"))
    else:
        client = cluster.connect(0)
        client.acquire_lock("row", "PR")
        expiry = time.monotonic() + client.run_command("LEASE") / 1000
    if cause == "leave":
        cluster.nodes[0].terminate()
    cluster.connect(1).acquire_lock("row", "EX")
    assert time.monotonic() >= expiry
