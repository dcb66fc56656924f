# case: DISK-37
"""O22: after an upgrade, a restore of 0.3.0 that was never served counts as a move.

That version recorded the temporary name disk.img.partial. The script gets the same metadata by a
restore under that name, and a rename. Node 1 stays down, so node 0 logs why it waits.
--control: the image always has its final name.
"""

import signal

from disk_fixture import IS_CONTROL, access_seat, run_checked_command, start_disk, stop_disk
from harness import Cluster, run_reproduction, wait_until
from operator_fixture import edit_configs

IMAGE_NAME = "disk.img" if IS_CONTROL else "disk.img.partial"


def serve_old_restore():
    cluster = Cluster(2)
    edit_configs(cluster, "[disk]\n", f'[disk]\nimage_file = "{IMAGE_NAME}"\n')
    with cluster:
        assert access_seat(cluster, 0, "sold") == "sold"
        run_checked_command(cluster, "backup", cluster.directory / "backup")
        for node_id in range(2):
            cluster.stop_node(node_id, signal.SIGTERM)
        stop_disk(cluster)
        run_checked_command(cluster, "restore", cluster.directory / "backup")
        (cluster.directory / IMAGE_NAME).rename(cluster.directory / "disk.img")
        edit_configs(cluster, IMAGE_NAME, "disk.img")
        start_disk(cluster)
        cluster.start_node(0)
        assert wait_until(lambda: "confirm-image" in cluster.read_log("node-0"), 20)
        if "copied or moved" in cluster.read_log("node-0"):
            return True, "node 0 takes the image for a moved one"
        cluster.confirm_image()
        value = access_seat(cluster, 0)
        return value != "sold", f"read through node 0: expected 'sold', actual {value!r}"


run_reproduction(serve_old_restore)
