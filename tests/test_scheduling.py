"""A node beside CPU-bound processes, with and without the privilege of real-time priority."""

import contextlib
import json
import os
import subprocess
import time

import pytest

from support.cluster import BINARY
from support.fault_cluster import create_fault_cluster
from support.operator_commands import get_codes, get_report, wait_for_problems

pytestmark = pytest.mark.exclusive_cpus

FORBID_RESOURCE_CALLS = [BINARY.with_name("forbid_resource_calls")]
ONE_CPU = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
NO_PRIVILEGE = ["prlimit", "--rtprio=0",
                *(["setpriv", "--bounding-set=-sys_nice"] if os.getuid() == 0 else [])]
MAY_USE_REALTIME = subprocess.run(["chrt", "1", "true"], capture_output=True).returncode == 0


@contextlib.contextmanager
def run_busy_processes(count):
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            process = stack.enter_context(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *ONE_CPU, "sh", "-c", "while :; do :; done"]))
            stack.callback(process.kill)
        yield


@contextlib.contextmanager
def start_two_nodes(prefix):
    """Yields a cluster whose node 1 runs under the command `prefix`, and its status."""
    with create_fault_cluster(2) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        cluster.start_node(1, tuple(prefix))
        cluster.wait_for_members([0, 1])
        yield cluster, wait_for_problems(cluster, [])


@pytest.mark.release_only
@pytest.mark.skipif(not MAY_USE_REALTIME, reason="needs CAP_SYS_NICE or RLIMIT_RTPRIO")
def test_starved_node_stays_a_member():
    with start_two_nodes(ONE_CPU) as (cluster, status):
        assert status["nodes"][1]["cpu_protection"] == "realtime"
        incarnations = cluster.get_incarnations([0, 1])
        # With nice 19, 48 busy processes leave a thread the share that 3,300 would without it.
        for thread_id in os.listdir(f"/proc/{cluster.nodes[1].pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, int(thread_id), 19)
        client = cluster.connect(0)
        with run_busy_processes(48):
            end_time = time.monotonic() + 4
            while time.monotonic() < end_time:
                client.acquire_lock("@1/row", "EX")
                client.run_command("UNLOCKALL")
        assert cluster.get_incarnations([0, 1]) == incarnations
        assert "evicted" not in json.dumps(get_report(cluster, "events")["events"])


def test_node_without_privilege_starts_a_session_unless_it_has_a_terminal():
    has_terminal = subprocess.run(["sh", "-c", ": </dev/tty"], capture_output=True).returncode == 0
    with start_two_nodes(NO_PRIVILEGE) as (cluster, status):
        assert status["nodes"][1]["cpu_protection"] != "realtime"
        assert (os.getsid(cluster.nodes[1].pid) == os.getsid(0)) == has_terminal


def test_status_warns_of_a_node_without_protection():
    # The leader of a process group cannot start a session.
    lead_group = ["perl", "-e", "setpgrp; exec @ARGV"]
    with start_two_nodes([*lead_group, *FORBID_RESOURCE_CALLS]) as (_, status):
        assert status["nodes"][1]["cpu_protection"] == "none"
        assert "no_cpu_protection" in get_codes(
            warning for warning in status["warnings"] if 1 in warning["nodes"])


@pytest.mark.release_only
@pytest.mark.parametrize("model", ["threads", "processes"])
def test_busy_application_survives_a_filter_on_resource_calls(model):
    with run_busy_processes(1):
        result = subprocess.run(
            [*ONE_CPU, *FORBID_RESOURCE_CALLS, BINARY, "bench", "--workload=affinity", "--nodes=2",
             f"--session-model={model}", "--sessions=32", "--rate=2000", "--work-us=1000",
             "--warmup=0", "--duration=1", "--set=timing.suspicion_timeout_ms=30000", "--json"],
            capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["committed_count"] > 400


@pytest.mark.skipif(subprocess.run(["chrt", "2", "true"], capture_output=True).returncode != 0,
                    reason="needs CAP_SYS_NICE or an RLIMIT_RTPRIO of 2")
def test_disk_service_renews_leases_ahead_of_boosted_nodes():
    with start_two_nodes([]) as (cluster, _):
        priorities = []
        for thread_id in os.listdir(f"/proc/{cluster.disk.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                priorities.append(os.sched_getparam(int(thread_id)).sched_priority)
        # More than the two connections' own threads, so their workers have it too.
        assert priorities.count(2) > 2
        assert os.sched_getparam(cluster.disk.pid).sched_priority == 0
