"""Missing, older and copied images, their acceptance, and backups."""

import concurrent.futures
import contextlib
import itertools
import os
import re
import select
import shlex
import shutil
import signal
import statistics
import threading
import time
import timeit

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.disk_access import create_volume, read_bytes, verify_refused_rejoins, write_bytes
from support.disk_images import (DATA_SIZE, run_successfully, save_disk_files, set_small_disk,
                                 stop_processes, wait_for_lease, wait_for_log)
from support.fault_cluster import FAULT_TIMING, SUSPICION_TIMEOUT, create_fault_cluster
from support.namespaces import Namespace
from support.operator_commands import record_membership_events
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

ACCEPT_COMMAND = re.compile(r"`interlock (accept-image [^`]+)`")


@pytest.fixture
def start_cluster(create_cluster):
    return lambda node_count, settings=FAULT_TIMING: set_small_disk(
        create_cluster(node_count, settings)).start()


def create_staging_cluster(create_cluster, production):
    """Returns a cluster with the ID and key of `production`, and its own directory and ports."""
    staging = set_small_disk(create_cluster(production.node_count + 1, FAULT_TIMING))
    pattern = re.compile(r"(?m)^cluster_id = .*$")
    line = pattern.search(production.config_file.read_text())[0]
    staging.config_file.write_text(pattern.sub(line, staging.config_file.read_text()))
    shutil.copy(production.directory / "cluster.key", staging.directory)
    return staging


def verify_refusal(cluster, cause, status=2):
    """Returns the arguments of the command that the refusal names."""
    result = run_interlock("disk", "--config", cluster.config_file, timeout=20)
    assert result.returncode == status and cause in result.stderr, result
    return shlex.split(ACCEPT_COMMAND.search(result.stderr)[1])


def verify_node_stops(cluster, node_id, cause):
    assert cluster.nodes[node_id].wait(20) == 1
    last_line = cluster.read_log(f"node-{node_id}").splitlines()[-1]
    assert cause in last_line and ACCEPT_COMMAND.search(last_line), last_line


def get_transaction_id(cluster):
    return cluster.connect(0).run_command("TXN.ID")


@pytest.mark.parametrize("is_empty", [False, True])
def test_missing_image_is_refused_until_it_is_formatted_explicitly(start_cluster, is_empty):
    cluster = start_cluster(1)
    write_bytes(cluster, 0, "sold")
    first_id = get_transaction_id(cluster)
    stop_processes(cluster.nodes[0], cluster.disk)
    result = run_interlock("accept-image", "--format", "--config", cluster.config_file)
    assert result.returncode == 2
    cluster.image_file.unlink()
    if is_empty:
        cluster.image_file.touch()
    arguments = verify_refusal(cluster, "missing or empty", status=1)
    assert cluster.image_file.exists() == is_empty
    run_successfully(*arguments)
    cluster.start()
    assert read_bytes(cluster, 0) == bytes(4)
    assert get_transaction_id(cluster) > first_id


def test_older_copy_is_refused_after_every_process_was_killed(start_cluster):
    cluster = start_cluster(1)
    write_bytes(cluster, 0, "free")
    older_content = cluster.image_file.read_bytes()
    write_bytes(cluster, 0, "sold")
    stop_processes(cluster.nodes[0], cluster.disk)
    current_content = cluster.image_file.read_bytes()
    cluster.image_file.write_bytes(older_content)
    verify_refusal(cluster, "older")
    cluster.image_file.write_bytes(current_content)
    assert read_bytes(cluster.start(), 0) == b"sold"


def test_running_nodes_notice_a_reverted_host_that_lacks_one_write(start_cluster):
    cluster = start_cluster(2)
    write_bytes(cluster, 0, "free")
    revert_host = save_disk_files(cluster)
    write_bytes(cluster, 0, "sold")
    stop_processes(cluster.disk)
    revert_host()
    cluster.start_disk()
    for node_id in cluster.nodes:
        verify_refused_rejoins(cluster, node_id, "older")
    stop_processes(cluster.disk)
    run_successfully(*verify_refusal(cluster, "older"))
    cluster.start_disk()
    cluster.wait_for_members([0, 1])
    assert read_bytes(cluster, 1) == b"free"


@pytest.mark.parametrize("cause", ["older", "empty"])
def test_restarted_node_notices_a_reverted_or_empty_host(start_cluster, cause):
    cluster = start_cluster(1)
    revert_host = save_disk_files(cluster)
    write_bytes(cluster, 0, "sold")
    stop_processes(cluster.nodes[0], cluster.disk, signal_number=signal.SIGTERM)
    revert_host()
    if cause == "empty":
        for path in cluster.directory.glob("disk.[is]*"):
            path.unlink()
    cluster.start_disk()
    cluster.spawn_node(0)
    verify_node_stops(cluster, 0, cause)


@pytest.mark.parametrize("cause", ["older", "no node has ever joined"])
def test_backup_refuses_a_reverted_or_empty_host(start_cluster, cause):
    cluster = start_cluster(1)
    older_content = cluster.image_file.read_bytes()
    write_bytes(cluster, 0, "sold")
    stop_processes(cluster.nodes[0], cluster.disk)
    (cluster.directory / "disk.state").unlink()
    cluster.image_file.write_bytes(older_content if cause == "older" else b"")
    if cause != "older":  # As on a host without a node.
        (cluster.directory / "node-0.state").unlink()
    cluster.start_disk()
    result = run_interlock("backup", cluster.directory / "backup", "--config", cluster.config_file)
    assert result.returncode == 1 and cause in result.stderr, result
    assert not (cluster.directory / "backup").exists()


def test_durable_write_waits_for_no_heartbeat_of_another_node(start_cluster):
    cluster = start_cluster(2, TOLERANT_TIMING + "renewal_interval_ms = 500\n")
    client = cluster.connect(0).allow_unguarded_writes()
    durations = timeit.repeat(lambda: client.run_command("DISK.WRITE", 0, "sold"), number=1,
                              repeat=60)
    assert statistics.median(durations) < 0.1 and read_bytes(cluster, 1) == b"sold"


@pytest.mark.parametrize("replace_file, cause",
                         [(shutil.copyfile, "overwritten"), (shutil.move, "replaced")])
def test_image_that_is_replaced_while_served_answers_nobody(start_cluster, replace_file, cause):
    cluster = start_cluster(1)
    write_bytes(cluster, 0, "free")
    older_file = shutil.copyfile(cluster.image_file, cluster.directory / "older.img")
    write_bytes(cluster, 0, "sold")
    replace_file(older_file, cluster.image_file)
    assert get_error_code(read_bytes(cluster, 0)) == "FENCED"
    verify_refused_rejoins(cluster, 0, cause)


def test_restarts_renaming_and_a_new_address_are_not_refused(start_cluster):
    cluster = start_cluster(1, TOLERANT_TIMING)
    write_bytes(cluster, 0, "sold")
    cluster.pause_node(0)
    # More starts than the image remembers.
    for signal_number in [signal.SIGKILL, signal.SIGTERM] * 18:
        stop_processes(cluster.disk, signal_number=signal_number)
        cluster.start_disk()
    cluster.resume_node(0)
    assert read_bytes(cluster, 0) == b"sold"
    for address in (cluster.addresses[0], cluster.addresses[0].replace("127.0.0.1", "localhost")):
        stop_processes(cluster.disk)
        cluster.image_file = cluster.image_file.rename(cluster.directory / "moved.img")
        cluster.write_settings(f'[disk]\naddress = "{address}"\nimage_file = "moved.img"\n')
        cluster.start_disk()
        assert read_bytes(cluster, 0) == b"sold"


def test_copy_is_refused_and_forms_a_separate_cluster_once_accepted(start_cluster, create_cluster):
    production = start_cluster(2)
    write_bytes(production, 0, "sold")
    staging = create_staging_cluster(create_cluster, production)
    shutil.copy2(production.image_file, staging.image_file)
    with record_membership_events(production) as events:
        run_successfully(*verify_refusal(staging, "copy"), "--highest-token", 0)
        assert read_bytes(staging.start(), 2) == b"sold"
        write_bytes(staging, 0, "test")
        assert read_bytes(production, 1) == b"sold"
    assert events == []


def test_clone_of_the_volume_is_refused_or_harms_no_member(create_cluster):
    production = set_small_disk(create_cluster(2, FAULT_TIMING))
    staging = create_staging_cluster(create_cluster, production)
    with create_volume(production) as volume, contextlib.closing(Namespace("mount")) as host:
        production.start_disk(volume.namespace.prefix)
        for node_id in range(2):
            production.start_node(node_id)
        production.wait_for_members([0, 1])
        production.connect(0).acquire_lock("seat", "EX")
        with record_membership_events(production) as events:
            clone_file = volume.copy_device(staging.directory / "clone")

            (staging.directory / "volume").mkdir()
            host.run_command("mount", "-o", "loop", clone_file, staging.directory / "volume")
            staging.image_file.symlink_to(staging.directory / "volume/disk.img")
            assert staging.spawn_process("refused", "disk", prefix=host.prefix).wait(20) == 2
            assert "it is a copy" in staging.read_log("refused")

            # With the same host name and path, the clone looks like the original at a new address.
            host.run_command("mount", "--bind", staging.directory / "volume", volume.mount_point)
            staging.image_file.unlink()
            staging.image_file.symlink_to(volume.mount_point / "disk.img")
            staging.start_disk(host.prefix)
            staging.spawn_node(2)
            wait_until(lambda: "this node does not use the disk" in staging.read_log("node-2"),
                       "node 2 waits for the other configured nodes")
            assert " joined;" not in staging.read_log("node-2")
            staging.stop_node(2)
            staging.config_file.write_text(re.sub(r"\[\[node]]\nid = [01]\n(?:[^\[\n].*\n)*", "",
                                                  staging.config_file.read_text()))
            staging.spawn_node(2)
            staging.wait_for_members([2])
            production.wait_for_members([0, 1])
            assert not production.connect(1).can_lock("seat")
        assert events == []
        assert "another copy of the disk image" in production.read_log("node-0")


def start_service_on_copy(create_cluster, cluster, node_ids):
    """Points `node_ids` at a second disk service, which serves an accepted copy of the image."""
    staging = create_staging_cluster(create_cluster, cluster)
    shutil.copy(cluster.image_file, staging.image_file)
    run_successfully("accept-image", "--config", staging.config_file, "--highest-token", 0)
    start_second_service(staging, cluster, node_ids)


def start_second_service(staging, cluster, node_ids):
    staging.start_disk()
    config_file = cluster.directory / "copy.toml"
    config_file.write_text(
        cluster.config_file.read_text().replace(cluster.addresses[0], staging.addresses[0]))
    cluster.config_files.update({f"node-{node_id}": config_file for node_id in node_ids})


def start_node_beside_kept_out_node(cluster):
    """Starts node 1 on the copy, where it waits until an operator states that node 0 is stopped."""
    cluster.spawn_node(1)
    wait_for_log(cluster, 1, "`interlock evict 0 --keep-out`")
    assert not (cluster.directory / "node-1.sock").exists()
    run_successfully("evict", 0, "--keep-out", "--config", cluster.config_files["node-1"])
    wait_for_lease(cluster, 1)


def test_node_on_a_copy_is_refused_while_another_uses_the_original(start_cluster, create_cluster):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    start_service_on_copy(create_cluster, cluster, [1])
    assert cluster.spawn_node(1).wait(20) == 1
    assert f"node 0 at {cluster.addresses[1]} uses another copy" in cluster.read_log("node-1")
    cluster.wait_for_members([0])
    assert cluster.get_info(0)["rejoin_count"] == 0

    # Without a lease, node 0 could still resume on the original.
    stop_processes(cluster.disk)
    cluster.spawn_node(1)
    wait_for_log(cluster, 1, "may still use the original")
    stop_processes(cluster.nodes[0])
    run_successfully("evict", 0, "--keep-out", "--config", cluster.config_files["node-1"])
    wait_for_lease(cluster, 1)
    assert cluster.connect(1).can_lock("seat")


def test_nodes_that_start_at_once_on_two_copies_do_not_both_serve(start_cluster, create_cluster):
    cluster = start_cluster(2)
    stop_processes(*cluster.nodes.values(), signal_number=signal.SIGTERM)
    start_service_on_copy(create_cluster, cluster, [1])
    processes = [cluster.spawn_node(node_id) for node_id in range(2)]
    for node_id in range(2):
        wait_for_log(cluster, node_id, "which has reached another run of a disk service")
    cluster.confirm_image()
    wait_until(lambda: 1 in [process.poll() for process in processes], "a node is refused", 20)
    assert "uses another copy" in cluster.read_log("node-0") + cluster.read_log("node-1")
    stop_processes(*processes)


def test_status_reports_a_split_that_an_operator_has_allowed(start_cluster, create_cluster):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    start_service_on_copy(create_cluster, cluster, [1])
    cluster.pause_node(0)
    start_node_beside_kept_out_node(cluster)
    cluster.resume_node(0)
    wait_until(lambda: "two copies of the disk image are in use, one by node 0 and one by node 1"
               in run_interlock("status", "--config", cluster.config_file).stdout,
               "status reports the split", 20)
    cluster.stop_node(1)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_lease_does_not_resume_while_a_node_uses_a_copy(start_cluster, create_cluster,
                                                        signal_number):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    start_service_on_copy(create_cluster, cluster, [1])
    cluster.disk.send_signal(signal_number)
    start_node_beside_kept_out_node(cluster)
    if signal_number == signal.SIGKILL:
        cluster.disk.wait(TIMEOUT)
        cluster.start_disk()
    else:
        cluster.disk.send_signal(signal.SIGCONT)
    wait_for_log(cluster, 0, f"node 1 at {cluster.addresses[2]} uses another copy")
    assert not cluster.get_info(0)["lease_valid"]
    cluster.stop_node(1)  # To node 0, that is the same as a firewall.
    wait_for_log(cluster, 0, "`interlock evict 1 --keep-out`")
    assert not cluster.get_info(0)["lease_valid"]
    run_successfully("evict", 1, "--keep-out", "--config", cluster.config_file)
    wait_for_lease(cluster, 0)


@pytest.mark.parametrize("command", [None, "accept-image", "restore"])
def test_one_node_continues_where_no_second_copy_exists(start_cluster, command):
    cluster = start_cluster(3)
    backup_file = cluster.directory / "backup"
    write_bytes(cluster, 0, "sold")
    run_successfully("backup", backup_file, "--config", cluster.config_file)
    stop_processes(cluster.disk)
    cluster.pause_node(1)
    cluster.pause_node(2)
    if command:
        run_successfully(command, *([backup_file] if command == "restore" else []), "--config",
                         cluster.config_file)
    cluster.start_disk()
    cluster.wait_for_members([0])
    assert cluster.connect(0).can_lock("seat") and read_bytes(cluster, 0) == b"sold"


@pytest.mark.parametrize("is_new_host", [False, True])
def test_only_the_restore_of_a_foreign_backup_counts_as_a_copy(start_cluster, is_new_host):
    cluster = start_cluster(2)
    backup_file = cluster.directory / "backup"
    run_successfully("backup", backup_file, "--config", cluster.config_file)
    cluster.stop_node(1)
    cluster.pause_node(0)
    stop_processes(cluster.disk)
    (cluster.directory / "node-1.state").unlink()
    if is_new_host:  # Its service has formatted an image before the restore.
        cluster.image_file.unlink()
        (cluster.directory / "disk.state").unlink()
        cluster.start_disk()
        wait_until((cluster.directory / "disk.state").exists, "the image is formatted")
        stop_processes(cluster.disk)
        result = run_interlock("restore", backup_file, "--config", cluster.config_file)
        assert result.returncode == 2 and "of another image" in result.stderr
    run_successfully("restore", backup_file, "--config", cluster.config_file,
                     *(("--highest-token", 0) if is_new_host else ()))
    cluster.start_disk()
    cluster.spawn_node(1)
    if is_new_host:
        wait_for_log(cluster, 1, "may still use the original")
    else:
        wait_for_log(cluster, 1, "no running member vouches for the image")
        cluster.confirm_image()
        wait_for_lease(cluster, 1)
    stop_processes(*cluster.nodes.values())


def test_hung_state_file_delays_durable_writes_but_no_read(start_cluster):
    cluster = start_cluster(1)
    cluster.stop_node(0)
    state_file = cluster.directory / "node-0.state"
    state_file.unlink()
    state_file.symlink_to("missing")  # The node follows no link, so each store repeats open().
    cluster.start_node(0)
    wait_for_lease(cluster, 0)
    os.mkfifo(cluster.directory / "fifo")
    (cluster.directory / "fifo").rename(state_file)  # open() now waits for a reader.
    writer = cluster.connect(0).allow_unguarded_writes()
    writer.send_command("DISK.WRITE", 0, "sold")
    wait_until(lambda: read_bytes(cluster, 0) == b"sold", "the write has reached the disk")
    assert not select.select([writer.socket], [], [], 0.5)[0], "the write was confirmed"
    assert read_bytes(cluster, 0) == b"sold"
    with open(os.open(state_file, os.O_RDONLY | os.O_NONBLOCK)):
        assert writer.read_reply() == "OK"
    state_file.unlink()


def test_node_waits_for_a_silent_node_after_the_address_has_changed(start_cluster):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    cluster.pause_node(0)
    stop_processes(cluster.disk)
    address = cluster.addresses[0].replace("127.0.0.1", "localhost")
    cluster.write_settings(f'[disk]\naddress = "{address}"\nsize = {DATA_SIZE}\n')
    cluster.config_files["node-1"] = cluster.config_file
    cluster.start_disk()
    start_node_beside_kept_out_node(cluster)


def test_survivor_on_a_renamed_image_keeps_its_locks_until_the_keep_out(start_cluster):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    holder = cluster.connect(0)
    holder.acquire_lock("seat", "EX")
    stop_processes(cluster.disk)
    cluster.image_file.rename(cluster.directory / "moved.img")
    cluster.write_settings(
        f'[disk]\naddress = "{cluster.addresses[0]}"\nimage_file = "moved.img"\n')
    cluster.start_disk()
    wait_for_log(cluster, 0, "`interlock evict 1 --keep-out`")
    run_successfully("evict", 1, "--keep-out", "--config", cluster.config_file)
    wait_for_lease(cluster, 0)
    assert holder.run_command("DISK.WRITE", 0, "sold", "seat") == "OK"


def test_state_file_of_a_stopped_node_invalidates_no_image(start_cluster):
    cluster = start_cluster(2)
    stop_processes(cluster.disk)
    revert_host = save_disk_files(cluster)
    cluster.start_disk()
    write_bytes(cluster, 1, "test")
    stop_processes(*cluster.nodes.values(), cluster.disk)
    revert_host()
    (cluster.directory / "node-0.state").unlink()
    cluster.start_disk()
    cluster.spawn_node(0)
    wait_for_log(cluster, 0, "no running member vouches for the image, and node 1")
    (cluster.directory / "node-1.state").unlink()
    cluster.confirm_image()
    wait_for_lease(cluster, 0)
    run_successfully("backup", cluster.directory / "backup", "--config", cluster.config_file)


def test_node_on_a_copy_waits_until_a_stopped_node_has_moved_too(start_cluster, create_cluster):
    cluster = start_cluster(2)
    stop_processes(*cluster.nodes.values(), signal_number=signal.SIGTERM)
    start_service_on_copy(create_cluster, cluster, [0, 1])
    cluster.spawn_node(1)
    wait_for_log(cluster, 1, "may still use the original")
    cluster.spawn_node(0)
    cluster.wait_for_members([0, 1])
    cluster.stop_node(0)
    cluster.pause_node(1)
    del cluster.config_files["node-0"]
    cluster.spawn_node(0)
    verify_node_stops(cluster, 0, "not the image that this node's state file records")
    stop_processes(cluster.nodes[1])


@pytest.mark.parametrize("is_paused", [False, True])
def test_node_without_state_waits_on_a_second_empty_service(start_cluster, create_cluster,
                                                            is_paused):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    (cluster.directory / "node-1.state").unlink()
    (cluster.pause_node if is_paused else cluster.stop_node)(0)
    start_second_service(create_staging_cluster(create_cluster, cluster), cluster, [1])
    cluster.spawn_node(1)
    wait_for_log(cluster, 1, "the image is new, and node 0")
    assert not (cluster.directory / "node-1.sock").exists()


def test_refused_connection_of_another_host_is_no_agreement_on_a_new_image():
    with create_fault_cluster(2, has_network=True) as cluster:
        cluster.start_disk()
        cluster.spawn_node(0)
        wait_for_log(cluster, 0, "the image is new, and node 1")
        assert not (cluster.directory / "node-0.sock").exists()
        cluster.spawn_node(1)
        cluster.wait_for_members([0, 1])


def start_node_or_see_it_wait(cluster, node_id):
    """Returns whether the node serves, at the latest once it could have evicted the others."""
    log_size = len(cluster.read_log(f"node-{node_id}"))
    cluster.spawn_node(node_id)
    wait_until(lambda: cluster.get_info(node_id) or "`interlock confirm-image`"
               in cluster.read_log(f"node-{node_id}")[log_size:], f"node {node_id} serves or waits")
    time.sleep(SUSPICION_TIMEOUT + 1)
    return bool(cluster.get_info(node_id))


@pytest.mark.bug("DISK-31")
def test_node_on_the_original_notices_a_copy_whose_nodes_are_silent(start_cluster, create_cluster):
    cluster = start_cluster(2)
    for node_id in (0, 1):
        cluster.stop_node(node_id)
    start_service_on_copy(create_cluster, cluster, [1])
    start_node_beside_kept_out_node(cluster)
    cluster.pause_node(1)
    is_serving = start_node_or_see_it_wait(cluster, 0)
    cluster.resume_node(1)
    assert not is_serving, "two nodes can hold EX"


@pytest.mark.bug("DISK-32")
def test_node_notices_a_reverted_host_whose_only_writer_is_silent(start_cluster):
    cluster = start_cluster(2)
    cluster.stop_node(1)
    revert_host = save_disk_files(cluster)
    write_bytes(cluster, 0, "sold")
    cluster.pause_node(0)
    (cluster.directory / "node-0.state").unlink()  # As on a host of its own.
    stop_processes(cluster.disk)
    revert_host()
    (cluster.directory / "disk.state").unlink()  # It may have been saved later than the image.
    cluster.start_disk()
    assert not start_node_or_see_it_wait(cluster, 1), "the image lacks a confirmed write"


def write_counters(cluster, node_id, offsets, stop_event):
    """Writes each value to `offsets` in order, so at every instant the values descend by 0 or 1."""
    client = cluster.connect(node_id).allow_unguarded_writes()
    for value in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1)):
        for offset in offsets:
            assert client.run_command("DISK.WRITE", offset, value.to_bytes(8, "big")) == "OK"


def test_backup_during_writes_restores_to_one_instant(start_cluster):
    cluster = start_cluster(1)
    offsets = [DATA_SIZE - 8, 0, (9 << 20) - 4, (5 << 20) - (128 << 10) - 4]
    backup_files = [cluster.directory / f"backup-{index}" for index in range(3)]
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters, cluster, 0, offsets, stop_event)
        try:
            wait_until(lambda: read_bytes(cluster, 0, size=8) != bytes(8), "the writer runs")
            for backup_file in backup_files:
                run_successfully("backup", "--config", cluster.config_file, backup_file)
        finally:
            stop_event.set()
        writer.result()
    for backup_file in backup_files:
        incarnation = cluster.get_info(0)["incarnation"]
        stop_processes(cluster.disk)
        run_successfully("restore", "--config", cluster.config_file, backup_file)
        cluster.start_disk()
        wait_until(lambda: cluster.get_info(0).get("incarnation", 0) > incarnation,
                   "the running node has rejoined")
        values = [int.from_bytes(read_bytes(cluster, 0, offset, 8), "big") for offset in offsets]
        assert values == sorted(values, reverse=True) and 0 < values[0] <= values[-1] + 1


def test_failed_backup_or_restore_changes_no_file(start_cluster):
    cluster = start_cluster(1)
    backup_file, damaged_file = cluster.directory / "backup", cluster.directory / "damaged"

    def verify_failure(command, path, cause):
        names = set(cluster.directory.iterdir())
        result = run_interlock(command, "--config", cluster.config_file, path)
        assert result.returncode != 0 and cause in result.stderr, result
        assert set(cluster.directory.iterdir()) == names

    run_successfully("backup", "--config", cluster.config_file, backup_file)
    write_bytes(cluster, 0, "sold")
    verify_failure("backup", backup_file, "already exists")
    verify_failure("restore", backup_file, "another disk service is using it")
    stop_processes(cluster.disk)
    verify_failure("backup", cluster.directory / "new", "refused")
    for content, cause in ((b"", "too short"), (bytes(1 << 20), "signature"),
                           (backup_file.read_bytes()[:-1], "truncated")):
        damaged_file.write_bytes(content)
        verify_failure("restore", damaged_file, cause)
    cluster.start_disk()
    assert read_bytes(cluster, 0) == b"sold"


def test_transaction_ids_differ_after_each_restore_on_new_hosts(start_cluster):
    cluster = start_cluster(1)
    backup_file = cluster.directory / "backup"
    run_successfully("backup", "--config", cluster.config_file, backup_file)
    transaction_ids = {get_transaction_id(cluster)}
    for _ in range(2):
        stop_processes(cluster.nodes[0], cluster.disk)
        for path in [cluster.image_file, *cluster.directory.glob("*.state")]:
            path.unlink()
        run_successfully("restore", "--config", cluster.config_file, backup_file,
                         "--highest-token", 0)
        transaction_ids.add(get_transaction_id(cluster.start()))
    assert len(transaction_ids) == 3
