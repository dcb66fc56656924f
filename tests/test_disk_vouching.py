"""Without a running member that vouches for the image, a node or a backup awaits the others."""

import contextlib
import signal
import time

import pytest

from support.cluster import run_interlock
from support.disk_access import read_bytes, write_bytes
from support.disk_images import (run_successfully, save_disk_files, set_small_disk, stop_processes,
                                 wait_for_log)
from support.fault_cluster import DISK, FAULT_TIMING, SUSPICION_TIMEOUT, create_fault_cluster
from support.known_issues import BugReproducedError
from support.namespaces import DROP, REJECT_TCP, list_two_way_links
from support.operator_commands import get_report, run_operator, wait_for_problems
from support.waiting import wait_until

WAIT_MESSAGE = "this node does not use the disk"


@pytest.fixture
def start_cluster(create_cluster):
    return lambda node_count, settings="": set_small_disk(
        create_cluster(node_count, FAULT_TIMING + settings)).start()


def stop_nodes(cluster):
    for node_id in cluster.nodes:
        cluster.stop_node(node_id)


def wait_for_awaited_nodes(cluster, node_id, expected_ids):
    """Waits until `node_id` awaits exactly `expected_ids`. Returns the report of `status`."""
    def find_report():
        report = get_report(cluster, "status", status=None, timeout=1)
        node = report["nodes"][node_id]
        return node.get("image_awaited_nodes") == expected_ids and report

    return wait_until(find_report, f"node {node_id} awaits nodes {expected_ids}")


def get_problem_message(report, code):
    return "\n".join(entry["message"] for entry in report["problems"] if entry["code"] == code)


def run_backup(cluster, *arguments):
    (cluster.directory / "backup").unlink(missing_ok=True)
    result = run_interlock("backup", cluster.directory / "backup", *arguments, "--config",
                           cluster.config_file)
    assert (cluster.directory / "backup").exists() == (result.returncode == 0), result
    return result


@pytest.mark.bug("DISK-32")
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_start_awaits_every_node_and_names_them(start_cluster, signal_number):
    cluster = start_cluster(3)
    stop_processes(*cluster.nodes.values(), signal_number=signal_number)
    cluster.spawn_node(0)
    message = get_problem_message(wait_for_awaited_nodes(cluster, 0, [1, 2]), "image_unconfirmed")
    for text in (f"node 1 at {cluster.addresses[2]}, node 2 at {cluster.addresses[3]}",
                 "`interlock confirm-image`", "`interlock evict 1 --keep-out`"):
        assert text in message
        wait_for_log(cluster, 0, text)
    cluster.spawn_node(2)
    for node_id in (0, 2):
        wait_for_awaited_nodes(cluster, node_id, [1])
        assert not cluster.get_info(node_id)
    cluster.spawn_node(1)
    cluster.wait_for_members([0, 1, 2])
    wait_for_problems(cluster, [])


def test_confirmation_applies_to_one_start_and_keeps_no_node_out(start_cluster):
    cluster = start_cluster(3)
    assert get_report(cluster, "confirm-image")["confirmed_nodes"] == []
    stop_nodes(cluster)
    assert "no node waits" in run_operator(cluster, "confirm-image", status=1, timeout=0.5).stderr
    cluster.spawn_node(1)
    assert get_report(cluster, "confirm-image") == {"confirmed_nodes": [1], "absent_nodes": [0, 2]}
    cluster.wait_for_members([1])
    cluster.start_node(2)
    cluster.wait_for_members([1, 2])
    stop_nodes(cluster)
    cluster.spawn_node(1)
    wait_for_awaited_nodes(cluster, 1, [0, 2])


def test_confirmation_starts_a_new_cluster_without_a_node():
    with create_fault_cluster(2, has_network=True) as cluster:
        cluster.start_disk()
        cluster.spawn_node(0)
        cluster.confirm_image()
        cluster.wait_for_members([0])


def test_local_node_that_has_never_run_is_not_awaited(create_cluster):
    cluster = create_cluster(2, FAULT_TIMING)
    cluster.start_disk()
    for _ in range(2):
        cluster.start_node(0)
        cluster.stop_node(0)


def test_heartbeats_vouch_for_a_member_at_an_unlisted_address(start_cluster):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    config_file = cluster.config_files["node-1"] = cluster.directory / "node-1.toml"
    config_file.write_text(cluster.config_file.read_text().replace(
        cluster.addresses[1], cluster.addresses[1].replace("127.0.0.1", "127.0.0.2")))
    cluster.start_node(1)
    cluster.wait_for_members([0, 1])


@pytest.mark.bug("DISK-47")
def test_keep_out_that_only_the_image_holds_is_not_reported_as_stored(start_cluster):
    cluster = start_cluster(3)
    assert get_report(cluster, "evict", 2, "--keep-out")["is_safely_stored"]
    for node_id in cluster.nodes:
        cluster.pause_node(node_id)
    assert "not safely stored" in run_operator(cluster, "evict", 1, "--keep-out", status=1).stderr
    stop_processes(*cluster.nodes.values())
    assert get_report(cluster, "status", status=1)["kept_out_nodes"] == [1, 2]
    for arguments in (("evict", 1, "--keep-out"), ("admit", 2), ("drain", 2, "--no-wait")):
        assert "not safely stored" in run_operator(cluster, *arguments).stdout
        assert not get_report(cluster, *arguments)["is_safely_stored"]


@pytest.mark.bug("DISK-47")
def test_waiting_node_keeps_a_keep_out_through_the_loss_of_the_image(start_cluster):
    cluster = start_cluster(3)
    assert run_backup(cluster).returncode == 0
    stop_nodes(cluster)
    cluster.spawn_node(0)
    wait_for_awaited_nodes(cluster, 0, [1, 2])
    assert get_report(cluster, "evict", 2, "--keep-out")["is_safely_stored"]
    stop_processes(cluster.disk)
    for path in cluster.directory.glob("disk.[is]*"):
        path.unlink()
    run_successfully("restore", cluster.directory / "backup", "--config", cluster.config_file)
    cluster.start_disk()
    assert get_report(cluster, "status", status=1)["kept_out_nodes"] == [2]
    run_operator(cluster, "evict", 1, "--keep-out")
    cluster.wait_for_members([0])


@pytest.mark.bug("DISK-32")
def test_backup_needs_a_member_or_every_node_or_a_confirmation(start_cluster):
    cluster = start_cluster(3)
    cluster.stop_node(1)
    cluster.stop_node(2)
    assert run_backup(cluster).returncode == 0
    run_operator(cluster, "evict", 2, "--keep-out")
    cluster.stop_node(0)
    result = run_backup(cluster)
    assert result.returncode == 1 and "nodes 0, 1 did not answer" in result.stderr, result
    assert run_backup(cluster, "--confirm-image").returncode == 0


def test_confirmed_backup_still_refuses_an_image_that_is_proved_older(start_cluster):
    cluster = start_cluster(2)
    revert_host = save_disk_files(cluster)
    write_bytes(cluster, 0, "sold")
    stop_processes(*cluster.nodes.values(), cluster.disk)
    revert_host()
    (cluster.directory / "disk.state").unlink()
    cluster.start_disk()
    assert "older" in run_backup(cluster, "--confirm-image").stderr


@pytest.mark.parametrize("is_outage_silent", [False, True])
def test_members_outlast_a_restart_of_the_service_while_a_node_is_down(start_cluster,
                                                                       is_outage_silent):
    cluster = start_cluster(3)
    cluster.stop_node(2, signal.SIGKILL)
    cluster.wait_for_members([0, 1])
    holder = cluster.connect(0)
    holder.acquire_lock("seat", "EX")
    if is_outage_silent:  # As in a power loss of its host.
        cluster.disk.send_signal(signal.SIGSTOP)
        time.sleep(SUSPICION_TIMEOUT + 0.5)
    stop_processes(cluster.disk)
    cluster.start_disk()
    if is_outage_silent:  # Node 2 may have joined meanwhile, and written to a newer image.
        wait_until(lambda: all("while this node had no contact" in cluster.read_log(f"node-{index}")
                               for index in (0, 1)), "both members await node 2")
        assert holder.run_command("LEASE") == 0
        run_operator(cluster, "evict", 2, "--keep-out")
    cluster.wait_for_members([0, 1])
    assert holder.run_command("DISK.WRITE", 0, "sold", "seat") == "OK"


def test_survivor_outlasts_the_service_and_every_other_node(start_cluster):
    cluster = start_cluster(3)
    holder = cluster.connect(0)
    holder.acquire_lock("seat", "EX")
    stop_processes(cluster.disk, cluster.nodes[1], cluster.nodes[2])
    time.sleep(SUSPICION_TIMEOUT + 0.5)
    cluster.start_disk()
    cluster.wait_for_members([0])
    assert holder.run_command("DISK.WRITE", 0, "sold", "seat") == "OK"


@contextlib.contextmanager
def lose_write_of_node_0(cluster):
    """The block isolates node 1. Node 0 then writes, and crashes, and the disk's host reverts."""
    revert_host = save_disk_files(cluster)
    yield
    cluster.wait_for_members([0])
    write_bytes(cluster, 0, "sold")
    time.sleep(0.5)  # The eviction is now well over one suspicion timeout after the fault.
    stop_processes(cluster.disk, cluster.nodes[0])
    revert_host()
    for name in ("disk.state", "node-0.state"):  # As on hosts of their own.
        (cluster.directory / name).unlink()
    cluster.start_disk()


def verify_node_1_awaits_node_0(cluster):
    wait_until(lambda: WAIT_MESSAGE in cluster.read_log("node-1")
               or cluster.get_info(1).get("lease_valid"), "node 1 has a verdict")
    if cluster.get_info(1)["lease_valid"]:
        raise BugReproducedError(f"node 1 reads {read_bytes(cluster, 1)} in place of b'sold'")
    assert f"node 0 at {cluster.addresses[1]} may have used" in cluster.read_log("node-1")


@pytest.mark.bug("DISK-32")
def test_paused_member_does_not_vouch_for_a_restarted_service(start_cluster):
    # A demotion would reach the paused node's socket, and prove the image older.
    cluster = start_cluster(2, "[policy]\nis_demotion_enabled = false\n")
    with lose_write_of_node_0(cluster):
        cluster.pause_node(1)
    cluster.resume_node(1)
    verify_node_1_awaits_node_0(cluster)


@pytest.mark.parametrize("verdict", [
    pytest.param(DROP, marks=pytest.mark.bug("DISK-32"), id="drop"),
    # Node 1 sees what the survivor of a crash of the service and of node 0 sees.
    pytest.param(REJECT_TCP, marks=pytest.mark.bug("DISK-61"),
                 id="reject")])
def test_isolated_member_does_not_vouch_for_a_restarted_service(verdict):
    with create_fault_cluster(2, has_network=True) as cluster:
        set_small_disk(cluster).start()
        with lose_write_of_node_0(cluster):
            cluster.network.block(list_two_way_links([1], [DISK, 0]), verdict)
        cluster.network.heal()
        verify_node_1_awaits_node_0(cluster)


@pytest.mark.bug("OPS-40")
def test_status_explains_a_moved_disk_and_the_members_resume_together(start_cluster):
    cluster = start_cluster(4)
    incarnations = [cluster.get_info(node_id)["incarnation"] for node_id in range(3)]
    stop_processes(cluster.disk)
    cluster.pause_node(3)
    cluster.image_file.rename(cluster.directory / "moved.img")
    cluster.write_settings(
        f'[disk]\naddress = "{cluster.addresses[0]}"\nimage_file = "moved.img"\n')
    cluster.start_disk()
    for node_id in range(3):
        wait_for_log(cluster, node_id, WAIT_MESSAGE)
    report = get_report(cluster, "status", status=1, timeout=3)
    assert "MTU" not in get_problem_message(report, "lease_lapsed")
    assert "heartbeat" not in get_problem_message(report, "member_unreachable")
    assert {peer["heartbeat_age_ms"] for peer in report["nodes"][0]["peers"]} == {None}
    assert "`interlock evict 3 --keep-out`" in get_problem_message(report, "image_unconfirmed")
    run_operator(cluster, "evict", 3, "--keep-out")
    cluster.wait_for_members(range(3))
    assert [cluster.get_info(node_id)["incarnation"] for node_id in range(3)] == incarnations
