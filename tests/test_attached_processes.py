"""Processes that attach to `interlock node` and to an embedded node.

INTERLOCK_KILL_COUNT sets the number of processes that are killed.
"""

import contextlib
import os
import pathlib
import re
import subprocess

import pytest

from support.cluster import BINARY, TOLERANT_TIMING
from support.lock_holder import HOLDER_PROGRAM, start_holder
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

KILL_COUNT = int(os.environ.get("INTERLOCK_KILL_COUNT", 300))


def kill_processes(cluster, row_mode):
    return subprocess.run(
        [BINARY.with_name("kill_attached_processes"), str(KILL_COUNT), row_mode,
         *map(cluster.get_socket_file, range(3))], capture_output=True, text=True, check=False)


def count_attached_resources(process):
    """Returns the number of the process's descriptors and mappings of shared memory."""
    directory = pathlib.Path(f"/proc/{process.pid}")
    listing = subprocess.run(["ls", "-l", directory / "fd"], capture_output=True, text=True).stdout
    return len(re.findall("memfd:|eventfd", listing + (directory / "maps").read_text()))


def test_killed_processes_cause_no_violation_leak_or_eviction(create_cluster):
    cluster = create_cluster(3, TOLERANT_TIMING)
    cluster.start_disk()
    hosts = [cluster.start_node(node_id) for node_id in range(2)]
    with start_holder(cluster.config_file, "embedded", 2) as embedded:
        hosts.append(embedded)
        keeper = cluster.connect(0)
        lock_ids = [keeper.acquire_lock(name, "NL")
                    for name in ["table", *(f"row/{index}" for index in range(16))]]
        wait_until(lambda: keeper.get_info()["members"] == 3, "the embedded node is a member")
        epoch = keeper.get_info()["epoch"]
        initial_count = sum(map(count_attached_resources, hosts))

        result = kill_processes(cluster, "EX")
        print(result.stdout)
        assert (result.returncode, result.stderr) == (0, "")
        assert int(result.stdout.split("interrupted_update_count=")[1]) > KILL_COUNT / 50

        for lock_id in lock_ids:
            assert keeper.run_command("CONVERT", lock_id, "EX") == "OK"
        keeper.run_command("UNLOCKALL")
        wait_until(lambda: sum(map(count_attached_resources, hosts)) == initial_count,
                   "the nodes have freed the memory and descriptors of the processes")
        for info in map(cluster.get_info, range(2)):
            assert (info["lock_count"], info["transaction_count"], info["members"]) == (0, 0, 3)
            assert info["incarnation"] <= epoch


def test_same_checks_fail_without_exclusion(cluster):
    result = kill_processes(cluster, "CW")
    assert result.returncode == 1 and "a row has two writers" in result.stderr


def test_attach_is_refused_on_a_connection_in_use(cluster, name):
    client = cluster.connect(0)
    client.acquire_lock(name, "EX")
    assert get_error_code(client.run_command("ATTACH")) == "ERR"
    assert client.run_command("UNLOCKALL") == 1


def test_embedded_node_serves_only_attach_and_removes_its_socket(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING)
    cluster.start_disk()
    with start_holder(cluster.config_file, "embedded", 0) as embedded:
        cluster.connect(0, is_dedicated=False)  # A silent connection delays no other.
        assert "embedded" in cluster.connect(0, is_dedicated=False).run_command("PING").message
        with start_holder(cluster.get_socket_file(0), "attached") as attached:
            assert embedded.communicate(timeout=TIMEOUT)[0] == "ok\n"
            assert attached.communicate(timeout=TIMEOUT)[0] == "fenced\n"
    assert not cluster.get_socket_file(0).exists()


@pytest.mark.parametrize("is_embedded", [False, True])
def test_attach_is_refused_before_the_node_runs_out_of_descriptors(create_cluster, is_embedded):
    cluster, prefix = create_cluster(2, TOLERANT_TIMING), ("prlimit", "--nofile=128")
    cluster.start_disk()
    with contextlib.ExitStack() as stack:
        if is_embedded:
            stack.enter_context(start_holder(cluster.config_file, "embedded", 0, prefix=prefix))
        else:
            cluster.start_node(0, prefix)
        for index in range(64):
            process = stack.enter_context(subprocess.Popen(
                [HOLDER_PROGRAM, cluster.get_socket_file(0), str(index)], text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            if (line := process.stdout.readline()) != "ready\n":
                break
        assert index > 0 and "limit of 128 open files" in line
        if not is_embedded:
            wait_until(lambda: cluster.connect(0).has_input(0.01), "a connection is refused", 10)
        cluster.start_node(1)
        assert not cluster.connect(1).can_lock("0")
