# case: DISK-33 restore
# case: DISK-33 restore --after-backup
# case: DISK-33 accept --after-backup
# case: DISK-34 accept --after-backup --at-once @race
"""O2, O5: after running nodes have refused an image, `restore` or `accept-image` ends a keep-out.

restore  The service loses its volume and formats an image. The operator restores a backup.
accept   The image and disk.state are reverted. The operator accepts the image.
--after-backup: the keep-out follows the backup or snapshot. Otherwise that has it too.
--at-once: the command follows the stop of the service at once, between two attempts to join.
--control: the service does not start on the wrong image, so the nodes refuse nothing.
"""
import signal
import sys
import time

from disk_fixture import (IS_CONTROL, access_seat, read_files, run_checked_command, start_disk,
                          stop_disk, write_files)
from harness import Cluster, run_reproduction, wait_until

REFUSAL_COUNT = 2 if "--at-once" in sys.argv else 1


def repair_refused_image():
    with Cluster(3) as cluster:
        assert access_seat(cluster, 0, "free") == "free"
        if "--after-backup" not in sys.argv:
            run_checked_command(cluster, "evict", 2, "--keep-out")
            time.sleep(1)
        run_checked_command(cluster, "backup", cluster.directory / "backup")
        snapshot = read_files(cluster, ["disk.state", "disk.img"])
        if "--after-backup" in sys.argv:
            run_checked_command(cluster, "evict", 2, "--keep-out")
        cluster.stop_node(1, signal.SIGTERM)  # Any membership change after the backup.
        cluster.start_node(1)
        assert access_seat(cluster, 1) == "free"
        time.sleep(1)
        assert access_seat(cluster, 0, "sold") == "sold"
        stop_disk(cluster)
        if sys.argv[1] == "accept":
            write_files(cluster, snapshot)
        else:
            for name in snapshot:
                (cluster.directory / name).unlink()
        if not IS_CONTROL:
            start_disk(cluster)
            assert wait_until(lambda: all(
                cluster.read_log(f"node-{node_id}").count("Provide the current") >= REFUSAL_COUNT
                for node_id in range(3)), 15)
            stop_disk(cluster)
        time.sleep(0 if "--at-once" in sys.argv else 2)
        print(run_checked_command(cluster, *(
            ["accept-image"] if sys.argv[1] == "accept"
            else ["restore", cluster.directory / "backup"])))
        start_disk(cluster)
        for node_id, node in list(cluster.nodes.items()):
            if node.poll() is not None:
                cluster.start_node(node_id)
        assert access_seat(cluster, 0, timeout_s=25) == "free", cluster.read_log("node-0")
        value = access_seat(cluster, 2, "out!", timeout_s=8)
        return value is not None, f"write of the kept-out node 2: expected None, actual {value!r}"


run_reproduction(repair_refused_image)
