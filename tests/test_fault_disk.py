"""A disk service that is away, that returns with the wrong image, or that is full."""

import contextlib
import shutil
import signal
import time

import pytest

from support.cluster import pause_process
from support.disk_access import verify_refused_rejoins
from support.fault_cluster import DEFAULT_TIMING, DISK, create_fault_cluster, start_fault_cluster
from support.namespaces import Namespace, list_two_way_links
from support.resp import get_error_code
from support.survival import acquire_lock, check_survival
from support.waiting import TIMEOUT, wait_until

OUTAGE_DURATION = 3.0
CHUNK_SIZE = 1 << 18


def pause_and_resume_disk(cluster):
    pause_process(cluster.disk)
    time.sleep(OUTAGE_DURATION)
    cluster.disk.send_signal(signal.SIGCONT)


def kill_and_restart_disk(cluster):
    cluster.kill_disk()
    time.sleep(OUTAGE_DURATION)
    cluster.start_disk()


@pytest.mark.parametrize("run_outage", [pause_and_resume_disk, kill_and_restart_disk])
def test_outage_evicts_nobody_and_loses_no_lock(run_outage):
    with start_fault_cluster(8, DEFAULT_TIMING) as cluster, check_survival(cluster) as check:
        run_outage(cluster)
        check.load.wait_for_commits(cluster.node_ids)
        time.sleep(1.5)  # An eviction would come within the default suspicion timeout.


def test_node_whose_path_returns_early_evicts_nobody():
    with start_fault_cluster(4, DEFAULT_TIMING, has_network=True) as cluster:
        with check_survival(cluster) as check:
            cluster.kill_disk()
            cluster.network.block(list_two_way_links([DISK], [1, 2, 3]))
            time.sleep(OUTAGE_DURATION / 2)
            cluster.start_disk()
            time.sleep(2.0)
            cluster.network.heal()
            check.load.wait_for_commits(cluster.node_ids)


def test_node_that_dies_during_an_outage_is_evicted_after_it():
    with start_fault_cluster(4) as cluster, check_survival(cluster, [1]) as check:
        cluster.kill_disk()
        cluster.kill_nodes(1)
        wait_until(lambda: not cluster.get_info(0)["lease_valid"], "the lease has lapsed")
        cluster.start_disk()
        check.wait_for_takeover()


def save_older_image(cluster):
    """Copies the image, and then advances its record. Returns the copy."""
    cluster.kill_disk()
    older_image = shutil.copy(cluster.directory / "disk.img", cluster.directory / "older.img")
    cluster.start_disk()
    assert cluster.stop_node(0) == 0
    cluster.start_node(0)
    cluster.wait_for_members(cluster.node_ids)
    return older_image


def create_empty_image(cluster):
    empty_image = cluster.directory / "empty.img"
    empty_image.touch()
    return empty_image


def replace_image(cluster, image):
    """Leaves the service no evidence of the replacement, so that only the nodes can notice it."""
    shutil.copyfile(image, cluster.directory / "disk.img")
    (cluster.directory / "disk.state").unlink()
    cluster.start_disk()


WRONG_IMAGES = pytest.mark.parametrize(
    "create_image, cause", [(create_empty_image, "empty"), (save_older_image, "older")])


@WRONG_IMAGES
def test_wrong_image_stops_every_node(create_image, cause):
    with start_fault_cluster(3) as cluster:
        image = create_image(cluster)
        holder = acquire_lock(cluster, 1, "row", "EX").client
        cluster.kill_disk()
        replace_image(cluster, image)
        for node_id in cluster.node_ids:
            verify_refused_rejoins(cluster, node_id, cause)
        assert holder.read_outcome() == ("fenced",)


@WRONG_IMAGES
def test_write_that_waited_for_the_disk_is_not_acknowledged_by_a_wrong_image(create_image, cause):
    with start_fault_cluster(2) as cluster:
        image = create_image(cluster)
        writers = [cluster.connect(node).allow_unguarded_writes() for node in cluster.node_ids]
        for writer in writers:
            assert writer.run_command("DISK.WRITE", 0, "first") == "OK"
        cluster.kill_disk()
        for writer in writers:
            writer.send_command("DISK.WRITE", 0, "misdirected")
        replace_image(cluster, image)
        for node_id, writer in enumerate(writers):
            assert get_error_code(writer.read_reply()) in ("FENCED", "ERR")
            verify_refused_rejoins(cluster, node_id, cause)
        with open(cluster.directory / "disk.img", "rb") as image_file:
            assert b"misdirected" not in image_file.read(1 << 20)


@WRONG_IMAGES
def test_wrong_image_stops_a_node_that_rejoins(create_image, cause):
    with start_fault_cluster(2, has_network=True) as cluster:
        image = create_image(cluster)
        cluster.network.block(list_two_way_links([0], [1]))
        wait_until(lambda: cluster.get_info(1)["rejoin_count"] > 0, "node 1 is evicted")
        cluster.kill_nodes(0)
        cluster.kill_disk()
        replace_image(cluster, image)
        verify_refused_rejoins(cluster, 1, cause)


def test_full_disk_fails_the_write_and_corrupts_nothing():
    with contextlib.closing(Namespace("mount")) as namespace, create_fault_cluster(3) as cluster:
        mount_point = cluster.directory / "small"
        mount_point.mkdir()
        namespace.run_command("mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", mount_point)
        (cluster.directory / "disk.img").symlink_to(mount_point / "disk.img")
        cluster.start_disk(namespace.prefix)
        for node_id in cluster.node_ids:
            cluster.spawn_node(node_id)
        cluster.wait_for_members(cluster.node_ids)

        # The load's counters have their page before the file system fills up.
        with check_survival(cluster, [2]) as check:
            check.load.wait_for_commits(cluster.node_ids, count=20)
            chunks, error = fill_disk(cluster.connect(0))
            assert error.code == "ERR"
            wait_until(lambda: "No space left" in cluster.read_log("node-0"), "the cause is logged")
            cluster.kill_nodes(2)
            check.wait_for_takeover()
            cluster.kill_disk()
            cluster.start_disk(namespace.prefix)

        client = cluster.connect(1).allow_unguarded_writes()
        for offset, expected in chunks.items():
            assert client.run_command("DISK.READ", offset, CHUNK_SIZE) == expected, f"{offset=}"
        namespace.run_command("mount", "-o", "remount,size=8m", mount_point)
        assert client.run_command("DISK.WRITE", max(chunks), b"x" * CHUNK_SIZE) == "OK"


def test_services_restart_with_their_pid_files_on_a_full_file_system():
    with contextlib.closing(Namespace("mount")) as namespace, create_fault_cluster(1) as cluster:
        mount_point = cluster.directory / "small"
        mount_point.mkdir()
        namespace.run_command("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", mount_point)
        text = cluster.config_file.read_text()
        cluster.config_file.write_text(text.replace('pid_file = "', 'pid_file = "small/'))
        for _ in range(2):
            disk = cluster.spawn_process("disk", "disk", prefix=namespace.prefix)
            cluster.spawn_node(0, namespace.prefix)
            cluster.wait_for_members([0])
            assert namespace.run_command("cat", mount_point / "disk.pid") == f"{disk.pid}\n"
            assert cluster.stop_node(0) == 0
            disk.kill()
            disk.wait(TIMEOUT)
            namespace.run_command("sh", "-c", 'cat /dev/zero >> "$0" || true', mount_point / "zero")


def fill_disk(client):
    """Writes until an error. Returns the expected bytes by offset, and the error."""
    client.allow_unguarded_writes()
    chunks = {}
    for index in range(4, 64):
        offset, chunk = index * CHUNK_SIZE, bytes([index]) * CHUNK_SIZE
        reply = client.run_command("DISK.WRITE", offset, chunk)
        chunks[offset] = chunk if reply == "OK" else bytes(CHUNK_SIZE)
        if reply != "OK":
            return chunks, reply
    raise AssertionError("a file system of 4 MiB accepted 15 MiB")
