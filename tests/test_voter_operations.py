"""Starting, inspecting, replacing and recovering voters, and the storage that goes with them."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import tomllib

import pytest

from support.cluster import BINARY, TOLERANT_TIMING, run_interlock
from support.operator_commands import get_codes
from support.prepared_load import list_global_ids, run_checked
from support.resp import RespClient, get_error_code
from support.survival import check_survival
from support.voter_cluster import (VOTER_IDS, attach_loop_device, create_voter_cluster,
                                   start_voter_cluster)
from support.voter_storage import (OLDER_STORAGE, REVERTED_VOTERS, exchange_data, has_node_started,
                                   prepare_orphan, revert_voters, verify_refusal)
from support.waiting import TIMEOUT, wait_until

# Unfences at once, and fences once the file `may-fence` exists.
AGENT = """#!/bin/sh
case "$(cat)" in *action=on) exit 0 ;; esac
test -e "$(dirname "$0")/may-fence"
"""


def run_command(cluster, *arguments, status):
    result = run_interlock(*arguments, "--config", cluster.config_file)
    assert result.returncode == status, result
    return result.stderr


def test_cluster_command_runs_three_voters_and_keeps_the_data():
    with tempfile.TemporaryDirectory(prefix="interlock-") as directory:
        arguments = ["cluster", "--nodes", "2", "--directory", directory]
        for value, expected in ((b"one", bytes(3)), (b"two", b"one")):
            with subprocess.Popen([BINARY, *arguments, "--voters", "3"],
                                  stdout=subprocess.PIPE) as process:
                try:
                    assert process.stdout.readline() == b"ready\n"
                    with RespClient(f"{directory}/node-1.sock") as client:
                        assert exchange_data(client, value)[0] == expected
                    result = run_interlock("status", "--config", f"{directory}/cluster.toml")
                    assert result.stdout.count(" voting ") == 3, result
                finally:
                    process.terminate()
            assert process.returncode == 0
        assert "needs --voters 3" in run_interlock(*arguments).stderr


def test_init_writes_voters_and_refuses_incomplete_storage(tmp_path):
    def run_init(name, *options):
        return run_interlock("init", "--config", tmp_path / name / "cluster.toml", "--node",
                             "127.0.0.1,127.0.0.2", "--metrics-port", 9400, *options)

    voters = ("--voter", "127.0.0.1,127.0.0.2,127.0.0.3")
    assert run_init("rbd", *voters, "--rbd", "pool/image").returncode == 0
    config = tomllib.loads((tmp_path / "rbd/cluster.toml").read_text())
    assert (config["disk"]["rbd_pool"], config["disk"]["rbd_image"]) == ("pool", "image")
    assert [config["voter"][1][key] for key in ("address", "metrics_address", "state_file")] == [
        "127.0.0.2:7401", "127.0.0.2:9401", "voter-1.state"]
    san = ("--san-device", "/dev/mapper/locks")
    assert run_init("san", *voters, *san, "--fence-agent", "fence_scsi").returncode == 0
    config = tomllib.loads((tmp_path / "san/cluster.toml").read_text())
    assert config["node"][1]["fence_agent"] == "/usr/sbin/fence_scsi"
    for options, message in (
            (voters, "--voter needs --rbd"), ((*voters, *san), "requires --fence-agent"),
            (("--voter", "127.0.0.1", "--rbd", "a/b"), "needs 3 [[voter]] tables"),
            ((*voters, "--disk", "127.0.0.1"), "excludes"), ((), "--disk is required")):
        result = run_init("refused", *options)
        assert result.returncode == 2 and message in result.stderr, result
    assert not (tmp_path / "refused").exists()


def test_nothing_starts_before_format_and_format_overwrites_nothing():
    with create_voter_cluster(1, TOLERANT_TIMING) as cluster:
        assert "`interlock format`" in run_command(cluster, "node", "--id", 0, status=1)
        assert "all voters must run" in run_command(cluster, "format", status=1)
        for voter_id in VOTER_IDS:
            cluster.start_voter(voter_id)
        assert "no_quorum" in get_codes(
            cluster.wait_for_voter_states("empty", "empty", "empty")["problems"])
        device_file = cluster.directory / "disk.dev"
        device_file.write_bytes(b"other data")
        assert "never overwritten" in run_command(cluster, "format", status=2)
        assert device_file.read_bytes() == b"other data"
        device_file.unlink()
        run_command(cluster, "format", status=0)
        cluster.start_node(0)
        assert "already formatted" in run_command(cluster, "format", status=2)
        device_file.unlink()
        assert "has a membership record already" in run_command(cluster, "format", status=2)
        for arguments in (["disk"], ["accept-image"], ["confirm-image"], ["backup", "-"]):
            assert "the cluster has voters" in run_command(cluster, *arguments, status=2)


def test_status_and_metrics_show_lost_redundancy():
    with start_voter_cluster(1, TOLERANT_TIMING) as cluster:
        assert cluster.wait_for_redundancy()["is_healthy"]
        cluster.kill_voters(1)
        report = cluster.wait_for_voter_states("voting", "unreachable", "voting")
        assert get_codes(report["problems"]) == {"redundancy_lost"}
        wait_until(lambda: "unreachable_peers 1\n" in cluster.read_voter_metrics(0),
                   "voter 0 counts an unreachable peer")
        assert "voter_voting 1\n" in cluster.read_voter_metrics(0)


def test_voter_refuses_other_keys_clusters_and_state_files():
    with start_voter_cluster(1, TOLERANT_TIMING) as cluster, create_voter_cluster(1) as other:
        text = cluster.config_file.read_text()
        wrong_file = cluster.directory / "wrong.toml"
        first, second = cluster.voter_addresses[:2]
        for wrong_text, message in (
                (text.replace('"cluster.key"', f'"{other.directory}/cluster.key"'), "key file"),
                (text.replace('cluster_id = "', 'cluster_id = "x'), "has cluster_id"),
                (text.replace(first, "@").replace(second, first).replace("@", second),
                 "has voter 1 at this address")):
            wrong_file.write_text(wrong_text)
            report = json.loads(cluster.run_operator("status", "--json", config_file=wrong_file,
                                                     status=1, timeout=1).stdout)
            assert not report["disk"]["is_available"]
            assert message in report["problems"][0]["message"]
        cluster.kill_voters(0)
        shutil.copyfile(cluster.get_state_file(1), cluster.get_state_file(0))
        assert "belongs to voter 1" in run_command(cluster, "voter", "--id", 0, status=2)


def test_unauthenticated_connections_keep_no_client_out():
    with start_voter_cluster(1, TOLERANT_TIMING) as cluster, contextlib.ExitStack() as stack:
        for address in cluster.voter_addresses:
            host, port = address.split(":")
            connections = [stack.enter_context(socket.create_connection((host, port), TIMEOUT))
                           for _ in range(300)]
            for connection, text in zip(connections[-3:], (b"GET /\r\n\r\n", b"O", b"\x16\x03")):
                connection.sendall(text)
            assert connections[0].recv(1) == b"", "the oldest one was not displaced"
        assert cluster.wait_for_redundancy()["is_healthy"]


def test_every_voter_is_replaced_online_and_a_returning_one_does_no_harm():
    with start_voter_cluster(3) as cluster, check_survival(cluster) as check:
        for voter_id in VOTER_IDS:
            name = f"voter-{voter_id}"
            cluster.kill_voters(voter_id)
            old_text = cluster.config_file.read_text()
            old_state = cluster.get_state_file(voter_id).rename(cluster.directory / "old.state")
            new_file = cluster.directory / "new.toml"
            new_file.write_text(old_text.replace(cluster.voter_addresses[voter_id],
                                                 cluster.reserve_address()))
            new_file.rename(cluster.config_file)
            cluster.start_voter(voter_id)
            wait_until(lambda: "voter_clients 5\n" in cluster.read_voter_metrics(voter_id),
                       "three nodes and two voters have found the new address")
            cluster.wait_for_redundancy()
            check.load.wait_for_commits(cluster.node_ids)
        old_file = cluster.directory / "old.toml"
        old_file.write_text(old_text.replace("[[voter]]\nid = 2\n", (
            f'[[voter]]\nid = 2\nstate_file = "{old_state}"\npid_file = "old.pid"\n')).replace(
                "\nmetrics_address", "\n# metrics_address"))
        cluster.config_files["old"] = old_file
        old_process = cluster.spawn_process("old", "voter", "--id", 2)
        wait_until(lambda: all("voter_clients 6\n" in cluster.read_voter_metrics(peer_id)
                               for peer_id in (0, 1)), "the old process has reached its peers")
        cluster.wait_for_redundancy()
        cluster.kill_voters(0)
        check.load.wait_for_commits(cluster.node_ids, 50)
        assert old_process.poll() is None
        assert "another process has started" not in cluster.read_log(name)
        assert "voting" not in cluster.read_log("old")


def test_two_restarted_voters_wait_for_the_third_or_a_confirmation():
    with start_voter_cluster(2) as cluster:
        holder = cluster.connect(0)
        holder.acquire_lock("held", "EX")
        assert "applies only to 2" in cluster.run_operator("confirm-voters", status=1).stderr
        cluster.kill_voters(*VOTER_IDS)
        for voter_id in (0, 1):
            cluster.start_voter(voter_id)
        cluster.wait_for_voter_states("catching_up", "catching_up", "unreachable")
        wait_until(lambda: not cluster.get_info(0)["lease_valid"], "the lease has lapsed")
        cluster.run_operator("confirm-voters")
        cluster.wait_for_members(cluster.node_ids)
        assert not cluster.connect(1).can_lock("held")
        cluster.get_state_file(2).unlink()
        cluster.start_voter(2)
        cluster.wait_for_redundancy()


@pytest.mark.parametrize("are_nodes_running", [True, False])
def test_reset_after_the_loss_of_two_states_keeps_data_and_raises_tokens(are_nodes_running):
    with start_voter_cluster(2) as cluster:
        prepare_orphan(cluster.connect(0), "xa")
        _, token = exchange_data(cluster.connect(1), b"one")
        assert "record already" in cluster.run_operator("reset-voters", status=2).stderr
        cluster.kill_voters(*VOTER_IDS)
        for voter_id in VOTER_IDS:
            cluster.get_state_file(voter_id).unlink()
            cluster.start_voter(voter_id)
        assert "already formatted" in run_command(cluster, "format", status=2)
        incarnations = cluster.get_incarnations(cluster.node_ids)
        if are_nodes_running:
            cluster.run_operator("reset-voters")
        else:
            cluster.kill_nodes(*cluster.node_ids)
            assert "--highest-token" in cluster.run_operator("reset-voters", status=2).stderr
            cluster.run_operator("reset-voters", "--highest-token", token)
            for node_id in cluster.node_ids:
                cluster.spawn_node(node_id)
        wait_until(lambda: all(cluster.get_info(node_id).get("incarnation", 0) > number
                               for node_id, number in incarnations.items()), "the nodes rejoin")
        cluster.wait_for_members(cluster.node_ids)
        value, new_token = exchange_data(cluster.connect(0), b"two")
        assert value == b"one" and new_token > token
        assert list_global_ids(cluster.connect(1)) == ["xa"]


def copy_device_file(cluster):
    """Returns the file and its copy, which lacks the write of b"one" that follows."""
    device_file, copy = cluster.directory / "disk.dev", cluster.directory / "copy"
    subprocess.run(["cp", "--sparse=always", device_file, copy], check=True)
    exchange_data(cluster.connect(0), b"one")
    return device_file, copy


def test_node_refuses_a_second_copy_of_the_local_file():
    with start_voter_cluster(2) as cluster:
        device_file, copy = copy_device_file(cluster)
        assert cluster.stop_node(1) == 0
        original = device_file.rename(cluster.directory / "original")
        copy.rename(device_file)
        assert not has_node_started(cluster, 1)
        assert "has been replaced" in cluster.read_log("node-1")
        original.rename(device_file)
        cluster.start_node(1)
        assert exchange_data(cluster.connect(1), b"two")[0] == b"one"


def test_stopped_cluster_refuses_an_older_copy_of_its_storage():
    with start_voter_cluster(1) as cluster:
        device_file, copy = copy_device_file(cluster)
        assert cluster.stop_node(0) == 0
        copy.rename(device_file)
        verify_refusal(cluster, 0, OLDER_STORAGE)


def test_node_that_has_noticed_reverted_voters_refuses_them_after_its_restart():
    with start_voter_cluster(1) as cluster:
        _, token = exchange_data(cluster.connect(0), b"one")
        revert_voters(cluster, cluster.initial_states)
        assert cluster.nodes[0].wait(TIMEOUT) == 1
        assert not has_node_started(cluster, 0)
        revert_voters(cluster, [b""] * len(VOTER_IDS))
        cluster.run_operator("reset-voters", "--highest-token", token)
        cluster.start_node(0)
        cluster.wait_for_members([0])
        value, new_token = exchange_data(cluster.connect(0), b"two")
        assert value == b"one" and new_token > token


def test_stopped_cluster_refuses_reverted_voters():
    with start_voter_cluster(1) as cluster:
        exchange_data(cluster.connect(0), b"one")
        cluster.kill_nodes(0)
        revert_voters(cluster, cluster.initial_states)
        verify_refusal(cluster, 0, REVERTED_VOTERS)


def test_voter_that_cannot_store_its_state_exits_and_the_others_go_on():
    with start_voter_cluster(2) as cluster:
        (cluster.directory / "voter-0.state.new").mkdir()
        cluster.kill_nodes(1)
        cluster.wait_for_members([0])
        assert cluster.voters[0].wait(TIMEOUT) == 1
        assert "cannot write" in cluster.read_log("voter-0")


def test_san_keeps_prepared_locks_and_its_log_waits_for_the_keepers_agent(tmp_path):
    with (attach_loop_device(tmp_path / "lun") as device,
          create_voter_cluster(3, disk_table=f'[disk]\nbackend = "san"\ndevice_file = "{device}"\n')
          as cluster):
        agent = cluster.directory / "agent"
        agent.write_text(AGENT)
        agent.chmod(0o755)
        cluster.config_file.write_text(cluster.config_file.read_text().replace(
            "[[node]]\n", f'[[node]]\nfence_agent = "{agent}"\n'))
        cluster.start()
        keeper_id, successor_id, last_id = cluster.list_nodes_by_age()
        prepare_orphan(cluster.connect(last_id), "first")
        assert get_error_code(cluster.connect(last_id).run_command("DISK.READ", 0, 1))

        def read_log_prefix():
            with open(tmp_path / "lun", "rb") as lun:
                return os.pread(lun.fileno(), 1 << 20, 1 << 20)

        preparer = cluster.connect(last_id)
        preparer.acquire_lock("second/row", "EX")
        log_prefix = read_log_prefix()
        cluster.kill_voters(keeper_id)
        cluster.stop_node(keeper_id, signal.SIGKILL)
        wait_until(lambda: "exited with status 1" in str(cluster.get_status()["problems"]),
                   "the agent has failed")
        preparer.send_command("TXN.PREPARE", "second")
        time.sleep(1)
        is_unchanged = read_log_prefix() == log_prefix
        assert is_unchanged, "a successor has written the log before the fence"
        (cluster.directory / "may-fence").touch()
        cluster.wait_for_members([successor_id, last_id])
        assert get_error_code(preparer.read_reply()) is None
        run_checked(preparer, "TXN.END", "ORPHAN")
        assert read_log_prefix() != log_prefix
        assert cluster.stop_node(successor_id) == 0
        cluster.wait_for_members([last_id])
        assert sorted(list_global_ids(cluster.connect(last_id))) == ["first", "second"]
