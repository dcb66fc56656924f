# case: DISK-115
"""D17: after "Move the disk", prepared transactions cannot end on a full file system.

The runbook copies the image with `rsync -aS`, which turns the lock log's reserved space into holes.
Nothing allocates it again. The new file system fills up, and the prepared transactions are ended.

Expected: each end succeeds, since "a release needs no free space".
It needs root and rsync, and mounts a tmpfs in a private mount namespace.

--control: the copy is made with `rsync -a`, without -S.
"""

import contextlib

from disk_fixture import fill_file_system
from harness import run_reproduction
from operator_fixture import enter_mount_namespace, run_command
from voters_fixture import IS_CONTROL, Deployment

TRANSACTION_COUNT = 400


def prepare_transactions(cluster):
    """Concurrent prepares share batches, so the ring is written only a little ahead."""
    clients = [cluster.connect(0) for _ in range(TRANSACTION_COUNT)]
    for index, client in enumerate(clients):
        client.acquire_lock(f"seat/{index}", "EX")
    for index, client in enumerate(clients):
        client.send("TXN.PREPARE", f"sale-{index}")
    assert all(client.read_reply() == "OK" for client in clients)
    for client in clients:
        client.close()


def move_disk(cluster, volume):
    for name in (*cluster.node_names, "disk"):
        cluster.stop_process(name)
    run_command("rsync", "-a" if IS_CONTROL else "-aS", cluster.directory / "disk.img", volume)
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        "[disk]\n", '[disk]\nimage_file = "volume/disk.img"\n'))
    cluster.run_checked_command("accept-image", "--highest-token", 0)
    cluster.start_cluster()


def end_on_full_file_system():
    with Deployment(2, has_voters=False, disk_settings='size = "4MiB"\n') as cluster, \
            contextlib.ExitStack() as stack:
        cluster.start_cluster()
        prepare_transactions(cluster)
        volume = cluster.directory / "volume"
        volume.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", volume)
        stack.callback(run_command, "umount", "--lazy", volume)
        move_disk(cluster, volume)
        client = cluster.connect(0)
        assert len(client.execute("PREPARED.LIST")) == TRANSACTION_COUNT
        fill_file_system(volume)
        for index in range(TRANSACTION_COUNT):
            if (reply := client.execute("PREPARED.END", f"sale-{index}")) != 1:
                retry_reply = client.execute("LOCK", f"seat/{index}", "EX", "TIMEOUT", 3000)
                return True, (f"expected: {TRANSACTION_COUNT} ends; actual: end {index + 1} gets "
                              f"{reply!r}, and a request for its seat {retry_reply!r}")
        return False, f"all {TRANSACTION_COUNT} ends have succeeded"


enter_mount_namespace()
run_reproduction(end_on_full_file_system)
