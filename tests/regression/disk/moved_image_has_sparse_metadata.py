# case: DISK-14 @loop @race
"""After the runbook "Move the disk", a full file system stops every membership change.

The runbook copies the image with `rsync -aS`, which turns the preallocated metadata area into
holes. Neither `accept-image` nor the service allocates it again. Once the file system is full and
the metadata grows into a hole, no eviction or join can be stored.

The script moves the image, fills the new file system, and then kills and restarts nodes, which
adds events to the membership record.
It needs root, a loop device, mkfs.ext4 and rsync. It mounts in a private mount namespace.

--control: the copy is made with `rsync -a`, without -S.
"""

import contextlib
import ctypes
import signal
import sys
import time

from disk_fixture import fill_file_system
from harness import Cluster, run_reproduction, wait_until
from operator_fixture import run_command

CLONE_NEWNS = 0x20000
NODE_COUNT = 8
KILL_COUNT = 24
TIMEOUT_S = 15


def stop_disk(cluster):
    cluster.disk.terminate()
    cluster.disk.wait()
    (cluster.directory / "disk.pid").unlink(missing_ok=True)


def start_disk(cluster):
    cluster.start_disk()
    assert wait_until((cluster.directory / "disk.pid").exists, 10), cluster.read_log("disk")


def acquire_with_retries(cluster, node_id, name):
    """Return the client that holds `name` in EX, or None after TIMEOUT_S."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            client = cluster.connect(node_id)
            if isinstance(client.execute("LOCK", name, "EX"), int):
                return client
            client.close()
        time.sleep(0.02)
    return None


def move_disk(cluster, volume):
    for node_id in range(NODE_COUNT):
        cluster.stop_node(node_id, signal.SIGTERM)
    stop_disk(cluster)
    run_command(
        "rsync", "-a" if "--control" in sys.argv else "-aS", cluster.directory / "disk.img", volume
    )
    config_path = cluster.get_config_path("disk")
    config_path.write_text(
        config_path.read_text().replace("[disk]\n", '[disk]\nimage_file = "volume/disk.img"\n')
    )
    result = cluster.run_operator_command("accept-image", "--highest-token", 0)
    assert result.returncode == 0, result.stderr
    start_disk(cluster)
    for node_id in range(NODE_COUNT):
        cluster.start_node(node_id)
    cluster.wait_until_healthy()


def find_membership_failure(cluster):
    for kill_index in range(KILL_COUNT):
        node_id, name = 1 + kill_index % (NODE_COUNT - 1), f"seat/{kill_index}"
        holder = acquire_with_retries(cluster, node_id, name)
        if holder is None:
            return f"after {kill_index} kills, node {node_id} grants no free name for {TIMEOUT_S} s"
        cluster.stop_node(node_id)
        if acquire_with_retries(cluster, 0, name) is None:
            return (
                f"after kill {kill_index + 1}, the dead node's lock is not granted for"
                f" {TIMEOUT_S} s"
            )
        cluster.start_node(node_id)
        if acquire_with_retries(cluster, node_id, f"free/{kill_index}") is None:
            return f"after kill {kill_index + 1}, node {node_id} does not rejoin for {TIMEOUT_S} s"
    return None


def reproduce_bug():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    run_command("mount", "--make-rprivate", "/")
    cluster = Cluster(NODE_COUNT)
    for config_path in cluster.directory.glob("*.toml"):
        config_path.write_text(
            config_path.read_text().replace("[disk]\n", '[disk]\nsize = "4MiB"\n')
        )
    with cluster, contextlib.ExitStack() as stack:
        volume, device = cluster.directory / "volume", cluster.directory / "device"
        volume.mkdir()
        run_command("mkfs.ext4", "-q", "-b", 4096, "-I", 256, device, "32M")
        run_command("mount", "-o", "loop", device, volume)
        stack.callback(run_command, "umount", "--lazy", volume)
        move_disk(cluster, volume)
        fill_file_system(volume)
        failure = find_membership_failure(cluster)
        print(
            f"failed writes in the service's log: {cluster.read_log('disk').count('write failed')}"
        )
        return (
            failure is not None,
            (
                f"expected: {KILL_COUNT} evictions and rejoins on the full file system; actual:"
                f" {failure or 'all succeeded'}"
            ),
        )


run_reproduction(reproduce_bug)
