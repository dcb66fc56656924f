# case: NODE-16 @race
"""After a rollback of the image and disk.state, a node does not resume when the right files return.

--control restarts the disk service as often, without the rollback.
"""

import contextlib
import sys
import time

from harness import Cluster, run_reproduction, wait_until

SNAPSHOT_SIZE = (128 + 4) << 10
RESUME_TIMEOUT_S = 15


def read_snapshot(cluster):
    snapshot = {}
    for file_name in ("disk.img", "disk.state"):
        with open(cluster.directory / file_name, "rb") as file:
            snapshot[file_name] = file.read(SNAPSHOT_SIZE)
    return snapshot


def restart_disk(cluster, snapshot):
    """Restarts the service on the files of `snapshot`, and returns their previous content."""
    cluster.disk.kill()
    cluster.disk.wait()
    previous_snapshot = read_snapshot(cluster)
    for file_name, content in snapshot.items():
        with open(cluster.directory / file_name, "r+b") as file:
            file.write(content)
    cluster.start_disk()
    return previous_snapshot


def can_read_sale(cluster):
    with contextlib.suppress(OSError), contextlib.closing(cluster.connect(0)) as client:
        return client.execute("DISK.READ", 0, 4, timeout_s=2) == "sold"
    return False


def check_resumption():
    with Cluster(1) as cluster:
        writer = cluster.connect(0)
        writer.acquire_lock("seat", "EX")
        old_snapshot = read_snapshot(cluster)
        assert writer.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        time.sleep(0.5)
        current_snapshot = restart_disk(cluster, {} if "--control" in sys.argv else old_snapshot)
        time.sleep(3)
        restart_disk(cluster, {} if "--control" in sys.argv else current_snapshot)
        has_resumed = wait_until(lambda: can_read_sale(cluster), RESUME_TIMEOUT_S)
        assert cluster.disk.poll() is None, cluster.read_log("disk")
        print(cluster.read_log("node-0"))
        return not has_resumed, (
            f"expected a read within {RESUME_TIMEOUT_S} s; has_resumed={has_resumed}"
            f" node_exit_status={cluster.nodes[0].poll()}"
        )


run_reproduction(check_resumption)
