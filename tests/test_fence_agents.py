"""Fence agents on a running cluster: Debian's fence_dummy, alone and behind a script."""

import contextlib
import os
import pathlib
import re
import resource
import signal
import subprocess
import sys

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.lock_holder import start_holder
from support.operator_commands import get_report, get_text, run_operator
from support.waiting import TIMEOUT, wait_until

PASSWORD = "correct-horse-battery"
# A crash is noticed by its refused connections, so only a busy machine could reach this timeout.
TIMING = "[timing]\nsuspicion_timeout_ms = 30000\n"

# Fences as the file `mode` says, and unfences at once. It prints its options, as agents do.
SCRIPT = """#!/bin/sh
cd "$(dirname "$0")"
options=$(cat)
echo "$options"; echo "$options" >&2
case "$options" in *action=on) ;; *)
  echo $$ >> attempts
  case $(cat mode) in fail) exit 3 ;; hang) exec sleep 1000 ;; esac ;;
esac
echo "$options" | /usr/sbin/fence_dummy
"""

# Takes EX on `seat`, and then lives until its standard input closes.
HOLDER = """
import socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
connection.sendall(b"LOCK seat EX\\r\\n")
print(connection.recv(1), flush=True)
sys.stdin.read()
"""


def configure_agents(cluster, agent, settings=""):
    (cluster.directory / "agent").write_text(SCRIPT)
    (cluster.directory / "agent").chmod(0o755)
    (cluster.directory / "attempts").touch()
    for node_id in range(cluster.node_count):
        (cluster.directory / f"{node_id}.fence").write_text(
            f"\ufeffstatus_file={cluster.directory}/{node_id}.power\r\npassword={PASSWORD}")
    cluster.config_file.write_text(re.sub(
        r"^id = (\d+)$",
        rf'\g<0>\nfence_agent = "{agent}"\nfence_options_file = "\1.fence"\n{settings}',
        cluster.config_file.read_text(), flags=re.M))


def read_power(cluster, node_id):
    return (cluster.directory / f"{node_id}.power").read_text()


def set_mode(cluster, mode):
    (cluster.directory / "mode.new").write_text(mode)
    (cluster.directory / "mode.new").rename(cluster.directory / "mode")


def read_attempts(cluster):
    return (cluster.directory / "attempts").read_text().split()


def is_agent_running(cluster, process_id):
    """A busy host reuses a process ID within seconds, so the working directory must match too."""
    try:
        return cluster.directory.samefile(f"/proc/{process_id}/cwd")
    except (FileNotFoundError, PermissionError, ProcessLookupError):
        return False


def wait_for_join(cluster):
    """Does not connect to node 2, whose unfencing would then wait for the test's process."""
    def has_joined():
        info = cluster.get_info(0)
        return "2" in str(info.get("member_ids")) and not info["rebuilding"]

    wait_until(has_joined, "node 2 is a member")
    wait_until(cluster.get_socket_file(2).exists, "node 2 serves its socket")


def wait_for_log(cluster, node_id, text):
    wait_until(lambda: text in cluster.read_log(f"node-{node_id}"), f"node {node_id} logs {text}")


def wait_for_fence_problem(cluster, text):
    def find_message():
        problems = get_report(cluster, "status", status=None)["problems"]
        return "".join(problem["message"] for problem in problems
                       if problem["code"] == "fence_agent_pending" and text in problem["message"])

    return wait_until(find_message, f"status reports a fence agent that {text}")


@pytest.fixture
def start_with_holder(create_cluster):
    """Returns a function that starts 3 nodes, a holder on node 2 and a waiter on node 0."""
    holders = []

    def start_cluster(agent="./agent", settings="", timing=TIMING, protocol_version=None):
        cluster = create_cluster(3, timing)
        if protocol_version is not None:
            cluster.set_initial_protocol_version(protocol_version)
        configure_agents(cluster, agent, settings)
        cluster.start_disk()
        for node_id in range(2):
            cluster.spawn_node(node_id)
        cluster.wait_for_members([0, 1])
        cluster.spawn_node(2)
        wait_for_join(cluster)
        holders.append(subprocess.Popen([sys.executable, "-c", HOLDER, cluster.get_socket_file(2)],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert holders[0].stdout.readline() == "b':'\n"
        waiter = cluster.connect(0)
        waiter.send_command("LOCK", "seat", "EX")
        cluster.wait_for_pending_requests(0, 1)
        return cluster, holders[0], waiter

    yield start_cluster
    for holder in holders:
        holder.kill()
        holder.communicate()


@pytest.mark.parametrize("ending", ["crash", "eviction", "leave"])
def test_lock_moves_after_fence_and_host_is_unfenced_after_its_processes(start_with_holder, ending):
    cluster, holder, waiter = start_with_holder("fence_dummy")
    assert read_power(cluster, 2) == "on"
    if ending == "eviction":
        run_operator(cluster, "evict", 2)
    else:
        cluster.stop_node(2, signal.SIGKILL if ending == "crash" else signal.SIGTERM)
    assert waiter.read_reply() > 0
    assert read_power(cluster, 2) == "off"

    if ending != "eviction":
        cluster.spawn_node(2)
    wait_for_log(cluster, 2, f"have ended: pid {holder.pid}")
    assert read_power(cluster, 2) == "off"
    holder.kill()
    wait_for_join(cluster)
    assert read_power(cluster, 2) == "on"


@contextlib.contextmanager
def forbid_new_tasks(processes):
    """Moves `processes` into a new cgroup below their own, whose pids.max is 0."""
    entries = [line.split(":") for line in pathlib.Path("/proc/self/cgroup").read_text().split()]
    paths = {controller: path for _, controller, path in entries}
    controller = "pids" if "pids" in paths else ""
    parent = pathlib.Path(f"/sys/fs/cgroup/{controller}/{paths.get(controller)}")
    with contextlib.ExitStack() as stack:
        group = parent / f"interlock-test-{os.getpid()}"
        try:
            group.mkdir()
            stack.callback(group.rmdir)
            (group / "pids.max").write_text("0")
        except OSError as error:
            pytest.skip(f"cannot create a cgroup with pids.max: {error}")
        for process in processes:
            (group / "cgroup.procs").write_text(str(process.pid))
        try:
            yield
        finally:
            for process_id in (group / "cgroup.procs").read_text().split():
                (parent / "cgroup.procs").write_text(process_id)


def test_member_at_its_task_limit_keeps_its_locks_and_fences_later(start_with_holder):
    cluster, _, _ = start_with_holder("fence_dummy")
    cluster.connect(1).acquire_lock("row", "EX")
    with forbid_new_tasks([cluster.nodes[0], cluster.nodes[1]]):
        cluster.stop_node(2, signal.SIGKILL)
        for node_id in range(2):
            wait_for_log(cluster, node_id, "could not be started")
        wait_for_fence_problem(cluster, "could not be started")
    wait_until(lambda: read_power(cluster, 2) == "off", "node 2 is fenced")
    assert [cluster.get_info(node_id)["rejoin_count"] for node_id in range(2)] == [0, 0]
    cluster.wait_for_members([0, 1])
    assert not cluster.connect(0).can_lock("row")


def test_process_that_cannot_be_recorded_is_refused_and_the_node_keeps_its_locks(create_cluster):
    cluster = create_cluster(1, TIMING)
    configure_agents(cluster, "./agent")
    cluster.start_disk()
    node = cluster.start_node(0, ("env", "--ignore-signal=XFSZ"))
    cluster.connect(0).acquire_lock("row", "EX")
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    reply = subprocess.getoutput(f"redis-cli -s {cluster.get_socket_file(0)} PING")
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    assert "PONG" not in reply and cluster.get_info(0)["rejoin_count"] == 0
    assert not cluster.connect(0).can_lock("row")


def test_restart_without_write_lock_needs_no_fence(create_cluster):
    cluster = create_cluster(2, TIMING)
    configure_agents(cluster, "./agent")
    cluster.start()
    assert cluster.connect(1).run_command("LOCK", "seat", "PR") > 0
    assert cluster.stop_node(1) == 0
    cluster.start_node(1)
    cluster.wait_for_members([0, 1])
    assert read_attempts(cluster) == []


def test_failing_agent_is_retried_and_named_without_its_password(start_with_holder):
    cluster, _, waiter = start_with_holder()
    set_mode(cluster, "fail")
    cluster.stop_node(2, signal.SIGKILL)
    wait_until(lambda: len(read_attempts(cluster)) >= 3, "the agent has run 3 times")
    assert '"agent"' in wait_for_fence_problem(cluster, "exited with status 3")
    assert cluster.get_info(0)["pending_request_count"] == 1
    text = get_text(cluster, "status", status=1)
    set_mode(cluster, "succeed")
    assert waiter.read_reply() > 0
    assert read_power(cluster, 2) == "off"
    logs = cluster.read_log("node-0") + cluster.read_log("node-1")
    assert "exited with status 3" in logs
    assert PASSWORD not in logs + text


def test_hanging_agent_is_killed_and_operator_can_confirm(start_with_holder):
    cluster, _, waiter = start_with_holder(
        settings='fence_timeout_ms = 1000\nfence_action = "reboot"')
    assert "does not await" in run_operator(cluster, "confirm-fence", 2, status=1).stderr
    set_mode(cluster, "hang")
    cluster.stop_node(2, signal.SIGKILL)
    wait_until(lambda: len(read_attempts(cluster)) >= 2, "the agent has run twice")
    wait_until(lambda: not is_agent_running(cluster, read_attempts(cluster)[0]),
               "the first agent has ended")
    wait_for_fence_problem(cluster, "did not finish")
    assert cluster.get_info(0)["pending_request_count"] == 1
    run_operator(cluster, "confirm-fence", 2)
    assert waiter.read_reply() > 0


def test_agent_of_dead_runner_ends_before_its_target_rejoins(start_with_holder):
    cluster, holder, _ = start_with_holder(
        settings='fence_timeout_ms = 4000\nfence_action = "reboot"')
    (cluster.directory / "agent").write_text(SCRIPT.replace("/usr/sbin/fence_dummy", "true"))
    set_mode(cluster, "hang")
    cluster.stop_node(2, signal.SIGKILL)
    holder.kill()
    agent = wait_until(lambda: read_attempts(cluster), "the agent runs")[0]
    for node_id in range(2):
        cluster.nodes[node_id].kill()
    set_mode(cluster, "succeed")
    for node_id in range(3):
        cluster.nodes[node_id].wait(TIMEOUT)
        # It lists the test's own process.
        (cluster.directory / f"node-{node_id}.processes").unlink()
        cluster.spawn_node(node_id)
    wait_for_join(cluster)
    assert not is_agent_running(cluster, agent)


def test_password_is_on_no_command_line(start_with_holder):
    cluster, _, _ = start_with_holder()
    set_mode(cluster, "hang")
    cluster.stop_node(2, signal.SIGKILL)
    agent = wait_until(lambda: read_attempts(cluster), "the agent runs")[0]
    supervisor = pathlib.Path(f"/proc/{os.getsid(int(agent))}")
    arguments = (supervisor / "cmdline").read_text() + (supervisor / "environ").read_text()
    assert str(cluster.directory / "agent") in arguments and PASSWORD not in arguments
    assert is_agent_running(cluster, agent)
    for node_id in range(2):
        assert cluster.stop_node(node_id) == 0
    wait_until(lambda: not any(is_agent_running(cluster, process_id)
                               for process_id in read_attempts(cluster)), "every agent has ended")


@pytest.mark.parametrize("missing_file", ["agent", "1.fence"])
def test_node_refuses_to_start_without_another_nodes_agent_files(create_cluster, missing_file):
    cluster = create_cluster(2)
    configure_agents(cluster, "./agent")
    (cluster.directory / missing_file).unlink()
    result = run_interlock("node", "--id", 0, "--config", cluster.config_file)
    assert result.returncode != 0
    assert f"{missing_file}: No such file or directory" in result.stderr


def test_embedding_process_cannot_rejoin_after_leaving_with_write_lock(create_cluster):
    cluster = create_cluster(1, TIMING)
    configure_agents(cluster, "./agent")
    cluster.start_disk()
    with start_holder(cluster.config_file, "seat", 0) as holder:
        output = holder.communicate("reopen", timeout=TIMEOUT)[0]
    assert output.startswith("invalid_argument: ") and "must exit" in output


def test_locks_of_live_process_cannot_be_terminated(start_with_holder):
    cluster, holder, waiter = start_with_holder()
    with start_holder(cluster.get_socket_file(2), "table") as attached_holder:
        locks = get_report(cluster, "locks", "--node", 2)["locks"]
        assert {lock["pid"] for lock in locks} == {holder.pid, attached_holder.pid}
        for lock in locks:
            assert "fence_agent" in get_text(cluster, "terminate", lock["transaction"], status=1)
        assert attached_holder.communicate(timeout=TIMEOUT)[0] == "ok\n"
    assert "fence_agent" in str(cluster.connect(2).run_command("CLIENT", "KILL", "PID", holder.pid))
    assert cluster.get_info(0)["pending_request_count"] == 1
    holder.kill()
    assert waiter.read_reply() > 0


def test_idle_transaction_timeout_is_refused(create_cluster):
    cluster = create_cluster(1, "[sessions]\nidle_transaction_timeout_ms = 1000\n")
    configure_agents(cluster, "./agent")
    result = run_interlock("node", "--id", 0, "--config", cluster.config_file)
    assert result.returncode == 2 and "idle_transaction_timeout_ms must be 0" in result.stderr


def stop_holder_and_node(cluster, holder):
    holder.kill()
    holder.wait()
    cluster.wait_for_pending_requests(0, 0)
    assert cluster.stop_node(2) == 0


def spawn_on_machine(cluster, machine_id):
    """Starts node 2 with `machine_id` in /etc/machine-id. Returns the label that it asks for."""
    if not os.path.exists("/etc/machine-id"):
        pytest.skip("this host has no /etc/machine-id to replace")
    machine_file = cluster.directory / f"machine-{machine_id}"
    machine_file.write_text(f"{machine_id}\n")
    cluster.spawn_node(2, ("unshare", "--mount", "sh", "-c",
                           'mount --bind "$0" /etc/machine-id && exec "$@"', machine_file))
    label = f"# interlock_host=127.0.0.1/{machine_id}"
    wait_for_log(cluster, 2, f"`{label}`")
    return label


def replace_options(cluster, options):
    (cluster.directory / "new.fence").write_text(options)
    (cluster.directory / "new.fence").rename(cluster.directory / "2.fence")


@pytest.mark.bug("OPS-120")
@pytest.mark.parametrize("version", [8, 9])
def test_new_host_under_old_address_needs_its_label_on_each_host(start_with_holder, version):
    cluster, holder, _ = start_with_holder(protocol_version=version)
    old_options = (cluster.directory / "2.fence").read_text()
    for machine_id in "34":  # The label of machine 3 is void on machine 4.
        stop_holder_and_node(cluster, holder)
        label = spawn_on_machine(cluster, machine_id)
        assert "2" not in str(cluster.get_info(0)["member_ids"])
        options = old_options.replace("2.power", f"{machine_id}.power") + f"\n{label}\n"
        replace_options(cluster, options)
        wait_for_join(cluster)
    replace_options(cluster, old_options)  # As on a member whose copy was not updated.
    cluster.stop_node(2, signal.SIGKILL)
    wait_for_fence_problem(cluster, "may select another host")
    assert not read_attempts(cluster)
    replace_options(cluster, options)
    wait_until(lambda: read_power(cluster, 4) == "off", "the new host is fenced")


@pytest.mark.bug("OPS-120")
def test_host_without_files_of_node_needs_label_after_loss_of_record(create_cluster):
    cluster = create_cluster(3, TOLERANT_TIMING)
    configure_agents(cluster, "./agent")
    cluster.start_disk()
    for node_id in range(3):
        cluster.spawn_node(node_id)
    wait_for_join(cluster)
    for process in (*cluster.nodes.values(), cluster.disk):
        process.terminate()
        process.wait(TIMEOUT)
    for path in (*cluster.directory.glob("node-2.*"), cluster.directory / "disk.img"):
        path.unlink()
    result = run_interlock("accept-image", "--format", "--highest-token", 0,
                           "--config", cluster.config_file)
    assert result.returncode == 0, result
    cluster.start_disk()
    run_operator(cluster, "confirm-fence", 2)
    for node_id in range(3):
        cluster.spawn_node(node_id)
    wait_for_log(cluster, 2, "node 2 may have run on another host")


@pytest.mark.bug("OPS-120")
def test_new_host_under_old_address_does_not_replace_fence_of_old_host(create_cluster):
    cluster = create_cluster(3, "[timing]\nsuspicion_timeout_ms = 3000\n")
    configure_agents(cluster, "./agent")
    cluster.start_disk()
    for node_id in range(3):
        cluster.spawn_node(node_id)
    wait_for_join(cluster)
    for node_id in range(3):
        cluster.pause_node(node_id)
    for node_id in range(3):
        cluster.stop_node(node_id, signal.SIGKILL)
    for node_id in range(2):
        run_operator(cluster, "evict", node_id, "--keep-out")
    label = spawn_on_machine(cluster, "3")
    replace_options(cluster, f"status_file={cluster.directory}/3.power\n{label}\n")
    wait_for_log(cluster, 2, "waiting for the fence of the previous incarnation")
    wait_for_fence_problem(cluster, "confirm-fence 2")
    assert not (cluster.directory / "3.power").exists()
    run_operator(cluster, "confirm-fence", 2)
    wait_until(lambda: cluster.get_info(2).get("incarnation"), "node 2 joins")
