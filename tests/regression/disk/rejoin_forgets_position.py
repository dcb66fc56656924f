# case: DISK-33
"""K10: a running node refuses an older image, and then rejoins on it without an acceptance.

The image and all state files share a volume, which is reverted twice to the same snapshot.
--control: the node's state file is not reverted.
"""

import time

from disk_fixture import IS_CONTROL, access_seat, read_files, start_disk, stop_disk, write_files
from harness import Cluster, run_reproduction, wait_until


def read_after_refusal():
    with Cluster(1) as cluster:
        assert access_seat(cluster, 0, "free") == "free"
        time.sleep(1)
        snapshot = read_files(
            cluster, [*([] if IS_CONTROL else ["node-0.state"]), "disk.state", "disk.img"])
        assert access_seat(cluster, 0, "sold") == "sold"
        for _ in range(2):
            stop_disk(cluster)
            time.sleep(0.5)
            write_files(cluster, snapshot)
            start_disk(cluster)
            assert wait_until(lambda: "it is older" in cluster.read_log("node-0"), 15)
        value = access_seat(cluster, 0, timeout_s=8)
        return value is not None, f"expected: a refusal; actual: {value or 'a refusal'}"


run_reproduction(read_after_refusal)
