"""Nodes refuse an older copy or a clone of their storage, and voters that were reverted."""

import contextlib
import re
import signal
import subprocess

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.prepared_load import list_global_ids
from support.resp import get_error_code
from support.voter_cluster import (VOTER_IDS, attach_loop_device, create_voter_cluster,
                                   start_voter_cluster)
from support.voter_storage import (OLDER_STORAGE, REVERTED_VOTERS, exchange_data, has_node_started,
                                   prepare_orphan, reset_voters, revert_voters, verify_refusal)
from support.waiting import TIMEOUT, wait_until

AGENT = "#!/bin/sh\nexit 0\n"


def copy_sparse_file(source, target):
    subprocess.run(["cp", "--sparse=always", source, target], check=True)
    return target


def copy_storage(cluster):
    return copy_sparse_file(cluster.directory / "disk.dev", cluster.directory / "copy")


def swap_storage(cluster):
    """Exchanges the device file and its copy."""
    previous = (cluster.directory / "disk.dev").rename(cluster.directory / "previous")
    (cluster.directory / "copy").rename(cluster.directory / "disk.dev")
    previous.rename(cluster.directory / "copy")


def delete_node_stamps(cluster):
    """Leaves the voters and the storage as the only witnesses."""
    for path in cluster.directory.glob("node-*.stamps"):
        path.unlink()


def restart_all_voters(cluster):
    cluster.kill_voters(*VOTER_IDS)
    for voter_id in VOTER_IDS:
        cluster.start_voter(voter_id)


def replace_each_voter(cluster):
    for voter_id in VOTER_IDS:
        cluster.kill_voters(voter_id)
        cluster.get_state_file(voter_id).unlink()
        cluster.start_voter(voter_id)
        cluster.wait_for_redundancy()


@pytest.mark.parametrize("disturb_voters", [restart_all_voters, replace_each_voter])
def test_copy_that_lacks_the_last_write_of_another_node_is_refused(disturb_voters):
    with start_voter_cluster(2, TOLERANT_TIMING) as cluster:
        client = cluster.connect(1)
        exchange_data(client, b"one")
        copy_storage(cluster)
        exchange_data(client, b"two")
        cluster.kill_nodes(0, 1)
        disturb_voters(cluster)
        delete_node_stamps(cluster)
        swap_storage(cluster)
        verify_refusal(cluster, 0, OLDER_STORAGE)
        swap_storage(cluster)
        cluster.start_node(0)
        assert exchange_data(cluster.connect(0), b"new")[0] == b"two"


def test_reset_accepts_an_older_copy_and_then_refuses_the_original():
    with start_voter_cluster(1) as cluster:
        exchange_data(cluster.connect(0), b"one")
        copy_storage(cluster)
        _, token = exchange_data(cluster.connect(0), b"two")
        assert cluster.stop_node(0) == 0
        swap_storage(cluster)
        verify_refusal(cluster, 0, OLDER_STORAGE)
        reset_voters(cluster, token)
        cluster.start_node(0)
        value, new_token = exchange_data(cluster.connect(0), b"new")
        assert value == b"one" and new_token > token
        assert cluster.stop_node(0) == 0
        swap_storage(cluster)
        verify_refusal(cluster, 0, OLDER_STORAGE)


def test_storage_proves_that_the_voters_were_reverted():
    with start_voter_cluster(2, TOLERANT_TIMING) as cluster:
        assert cluster.stop_node(0) == 0
        states = [cluster.get_state_file(voter_id).read_bytes() for voter_id in VOTER_IDS]
        assert cluster.stop_node(1) == 0
        cluster.start_node(1)
        _, token = exchange_data(cluster.connect(1), b"one")
        cluster.kill_nodes(1)
        delete_node_stamps(cluster)
        revert_voters(cluster, states)
        for _ in range(3):  # A refused node must not advance the record.
            verify_refusal(cluster, 0, REVERTED_VOTERS)
        reset_voters(cluster, re.search(r"--highest-token (\d+)", cluster.read_log("node-0"))[1])
        cluster.start_node(0)
        value, new_token = exchange_data(cluster.connect(0), b"two")
        assert value == b"one" and new_token > token


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_node_refuses_voters_and_storage_that_were_reverted_together(has_rejoined):
    with start_voter_cluster(1) as cluster:
        exchange_data(cluster.connect(0), b"one")
        snapshot = {path: path.read_bytes() for pattern in ("voter-?.state", "voter-*.stamps")
                    for path in cluster.directory.glob(pattern)}
        copy_storage(cluster)
        if has_rejoined:
            assert cluster.stop_node(0) == 0
            cluster.start_node(0)
        for value in (b"two", b"new"):  # The node's file is written after the confirmation.
            exchange_data(cluster.connect(0), value)
        cluster.kill_nodes(0)
        cluster.kill_voters(*VOTER_IDS)
        for path, content in snapshot.items():
            path.write_bytes(content)
        swap_storage(cluster)
        restart_all_voters(cluster)
        verify_refusal(cluster, 0, f"{REVERTED_VOTERS}|{OLDER_STORAGE}")


def test_every_member_stops_if_the_storage_is_reverted_in_place():
    with start_voter_cluster(2) as cluster:
        writer = cluster.connect(0)
        copy = copy_storage(cluster)
        exchange_data(writer, b"one")
        with open(copy, "rb") as source, open(cluster.directory / "disk.dev", "r+b") as target:
            target.write(source.read(1 << 20))
        writer.acquire_lock("row", "EX")
        with contextlib.suppress(ConnectionError):
            assert get_error_code(writer.run_command("DISK.WRITE", 0, b"two", "row"))
        for node_id in cluster.node_ids:
            assert cluster.nodes[node_id].wait(TIMEOUT) == 1
            assert OLDER_STORAGE in cluster.read_log(f"node-{node_id}")


def use_device(cluster, node_id, device_file):
    """Gives the node a configuration of its own, as on a host that maps another LUN."""
    config_file = cluster.directory / f"node-{node_id}.toml"
    config_file.write_text(re.sub(r"(?m)^device_file = .*$", f'device_file = "{device_file}"',
                                  cluster.config_file.read_text()))
    cluster.config_files[f"node-{node_id}"] = config_file


@pytest.mark.parametrize("is_clone_current", [False, True])
def test_joiner_refuses_a_cloned_lun(tmp_path, is_clone_current):
    with contextlib.ExitStack() as stack:
        device, clone = (stack.enter_context(attach_loop_device(tmp_path / name))
                         for name in ("lun", "clone"))
        cluster = stack.enter_context(create_voter_cluster(
            2, disk_table=f'[disk]\nbackend = "san"\ndevice_file = "{device}"\n'))
        agent = cluster.directory / "agent"
        agent.write_text(AGENT)
        agent.chmod(0o755)
        cluster.config_file.write_text(cluster.config_file.read_text().replace(
            "[[node]]\n", f'[[node]]\nfence_agent = "{agent}"\n'))
        cluster.start_disk()
        cluster.start_node(0)
        prepare_orphan(cluster.connect(0), "first")
        subprocess.run(["dd", f"if={device}", f"of={clone}", "bs=1M", "count=8", "iflag=direct",
                        "oflag=direct", "status=none"], check=True)
        if not is_clone_current:
            prepare_orphan(cluster.connect(0), "second")
        use_device(cluster, 1, clone)
        verify_refusal(cluster, 1, OLDER_STORAGE)
        use_device(cluster, 1, device)
        cluster.start_node(1)
        assert cluster.stop_node(0) == 0
        cluster.wait_for_members([1])
        assert len(list_global_ids(cluster.connect(1))) == (1 if is_clone_current else 2)


def test_nodes_that_start_together_on_equal_copies_use_only_one():
    with create_voter_cluster(4, TOLERANT_TIMING) as cluster:
        cluster.start_disk()
        for node_id in (1, 3):
            use_device(cluster, node_id, cluster.directory / "copy")
        copy_storage(cluster)
        processes = [cluster.spawn_node(node_id) for node_id in cluster.node_ids]
        wait_until(lambda: all(process.poll() is not None or cluster.get_info(node_id)
                               for node_id, process in enumerate(processes)), "each start ends")
        assert [process.poll() for process in processes] in ([None, 1] * 2, [1, None] * 2)


def test_joiner_waits_for_the_fence_of_a_paused_writer():
    """The clone is equal, and the writer's lease outlasts its pause."""
    with create_voter_cluster(2, TOLERANT_TIMING) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        exchange_data(cluster.connect(0), b"one")
        cluster.pause_node(0)
        use_device(cluster, 1, copy_storage(cluster))
        joiner = cluster.spawn_node(1)
        wait_until(lambda: 1 in cluster.get_status(0.2)["members"], "node 1 has joined")
        assert not cluster.get_info(1)
        cluster.nodes[0].send_signal(signal.SIGCONT)
        assert joiner.wait(TIMEOUT) == 1 and OLDER_STORAGE in cluster.read_log("node-1")
        assert exchange_data(cluster.connect(0), b"two")[0] == b"one"


def test_current_copy_of_a_stopped_cluster_is_accepted():
    with start_voter_cluster(2) as cluster:
        exchange_data(cluster.connect(0), b"one")
        cluster.kill_nodes(0, 1)
        copy_storage(cluster)
        swap_storage(cluster)
        assert has_node_started(cluster, 1)
        assert exchange_data(cluster.connect(1), b"two")[0] == b"one"


def test_command_needs_a_member_or_the_storage():
    with start_voter_cluster(2) as cluster:
        device_file = cluster.directory / "disk.dev"
        hidden_file = device_file.rename(cluster.directory / "hidden")
        cluster.run_operator("lockspace", "set", "default", "--share", 5)
        cluster.kill_nodes(0, 1)
        assert "no running member vouches" in cluster.run_operator("evict", 0, status=1).stderr
        hidden_file.rename(device_file)
        assert "and fenced" in cluster.run_operator("evict", 0).stdout


def test_reset_of_stopped_nodes_takes_the_settings_from_the_storage():
    with start_voter_cluster(1) as cluster:
        cluster.run_operator("lockspace", "set", "default", "--disk-access", "read_only")
        prepare_orphan(cluster.connect(0), "xa")
        cluster.kill_nodes(0)
        revert_voters(cluster, [b""] * len(VOTER_IDS))
        hidden_file = (cluster.directory / "disk.dev").rename(cluster.directory / "hidden")
        assert "on a node's host" in cluster.run_operator(
            "reset-voters", "--highest-token", 0, status=1).stderr
        hidden_file.rename(cluster.directory / "disk.dev")
        cluster.run_operator("reset-voters", "--highest-token", 0)
        cluster.start_node(0)
        client = cluster.connect(0)
        client.acquire_lock("row", "EX")
        assert get_error_code(client.run_command("DISK.WRITE", 0, b"one", "row")) == "NOPERM"


def test_lock_log_is_discarded_only_without_a_running_member():
    with start_voter_cluster(1) as cluster:
        exchange_data(cluster.connect(0), b"one")
        prepare_orphan(cluster.connect(0), "first")
        arguments = ("accept-image", "--discard-lock-log", "--config", cluster.config_file)
        assert "a member is running" in run_interlock(*arguments).stderr
        assert list_global_ids(cluster.connect(0)) == ["first"]
        cluster.kill_nodes(0)
        assert run_interlock(*arguments).returncode == 0
        cluster.start_node(0)
        prepare_orphan(cluster.connect(0), "second")
        cluster.kill_nodes(0)
        cluster.start_node(0)
        assert exchange_data(cluster.connect(0), b"two")[0] == b"one"
        assert list_global_ids(cluster.connect(0)) == ["second"]


@pytest.mark.bug("DISK-217")
def test_discard_of_lock_log_names_remaining_keep_outs():
    with start_voter_cluster(1) as cluster:
        assert cluster.stop_node(0) == 0
        arguments = ("accept-image", "--discard-lock-log", "--config", cluster.config_file)
        result = run_interlock(*arguments)
        assert result.returncode == 0 and "interlock admit" not in result.stdout, result
        cluster.run_operator("evict", 0, "--keep-out")
        assert "Nodes [0] stay out until `interlock admit`" in run_interlock(*arguments).stdout


def test_reset_refuses_settings_that_are_older_than_a_stamp():
    with start_voter_cluster(2) as cluster:
        assert cluster.stop_node(0) == 0
        cluster.run_operator("lockspace", "create", "sales", "--users", "all")
        exchange_data(cluster.connect(1), b"one")
        cluster.kill_nodes(1)
        with open(cluster.directory / "disk.dev", "r+b") as device:
            device.seek((512 << 10) + 4096 + 32)  # A node of 0.5.0 pads its stamp with zeros.
            device.write(bytes(4096 - 32))
        revert_voters(cluster, [b""] * len(VOTER_IDS))
        arguments = ("reset-voters", "--highest-token", 0)
        assert "lacks the current lockspaces" in cluster.run_operator(*arguments, status=2).stderr
        cluster.run_operator(*arguments, "--accept-lost-settings")
        cluster.start_node(0)
        assert exchange_data(cluster.connect(0), b"two")[0] == b"one"


def set_default_disk_access(cluster, access, status=0):
    return cluster.run_operator("lockspace", "set", "default", "--disk-access", access,
                                status=status)


def verify_read_only_after_reset(cluster):
    revert_voters(cluster, [b""] * len(VOTER_IDS))
    cluster.run_operator("reset-voters", "--highest-token", 0)
    cluster.start_node(0)
    client = cluster.connect(0)
    client.acquire_lock("row", "EX")
    assert get_error_code(client.run_command("DISK.WRITE", 0, b"one", "row")) == "NOPERM"


def test_reset_keeps_the_last_change_of_a_stopped_cluster():
    with start_voter_cluster(1) as cluster:
        assert cluster.stop_node(0) == 0
        for access in ["none", "read_write"] * 5 + ["read_only"]:
            set_default_disk_access(cluster, access)
        verify_read_only_after_reset(cluster)


def test_change_of_a_stopped_cluster_keeps_the_stamp_of_a_removed_node():
    with create_voter_cluster(1) as cluster:
        text = cluster.config_file.read_text()
        cluster.config_file.write_text(
            text.replace("[[node]]\nid = 0\n", "[[node]]\nid = 63\n").replace("node-0", "node-63"))
        cluster.start_disk()
        cluster.start_node(63)
        exchange_data(cluster.connect(63), b"one")
        assert cluster.stop_node(63) == 0
        cluster.config_file.write_text(text)
        for access in ["none", "read_write"] * 4:
            set_default_disk_access(cluster, access)
        cluster.start_node(0)
        assert exchange_data(cluster.connect(0), b"two")[0] == b"one"


def test_voters_that_lack_a_change_of_a_stopped_cluster_are_refused():
    with start_voter_cluster(1) as cluster:
        assert cluster.stop_node(0) == 0
        states = [cluster.get_state_file(voter_id).read_bytes() for voter_id in VOTER_IDS]
        set_default_disk_access(cluster, "read_only")
        revert_voters(cluster, states)
        verify_refusal(cluster, 0, REVERTED_VOTERS)
        verify_read_only_after_reset(cluster)


def test_change_of_a_stopped_cluster_without_a_free_slot_is_not_confirmed():
    with start_voter_cluster(1) as cluster:
        assert cluster.stop_node(0) == 0
        text = cluster.config_file.read_text()
        cluster.config_file.write_text(text + "".join(
            f'\n[[node]]\nid = {node_id}\naddress = "127.0.1.{node_id}:7400"\n'
            for node_id in range(1, 64)))
        assert "not safely stored" in set_default_disk_access(cluster, "read_only", status=1).stderr
        cluster.config_file.write_text(text)
        assert "already" in set_default_disk_access(cluster, "read_only").stdout
        verify_read_only_after_reset(cluster)
