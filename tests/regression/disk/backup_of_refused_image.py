# case: DISK-27
# case: DISK-27 --reverted
# case: DISK-27 --stopped
# case: DISK-27 --stale
"""O1, K10: `backup` succeeds on an image that the nodes refuse as another image.

Default: the service and node 0 share a host, which restarts without its state volume. The service
formats an image, and node 0 joins on it. Nodes 1 and 2 refuse it, and exit.
--reverted: the service's host is reverted to a snapshot from before a `restore` instead.
--stopped: as --reverted, but no node runs after the revert.
--stale: as --reverted, but node 0 was stopped before the restore, and joins on the reverted image.
`backup` runs beside state files that record the real image, or with --stale on the host of node 0.
--control keeps the files in place.
"""

import contextlib
import shutil
import sys
import time

from disk_fixture import stop_disk
from harness import Cluster, run_reproduction, wait_until

DATA_OFFSET = 128 << 10
IS_CONTROL = "--control" in sys.argv
IS_STALE = "--stale" in sys.argv
IS_REVERTED = "--reverted" in sys.argv or "--stopped" in sys.argv or IS_STALE


def has_lease(cluster, node_id):
    with contextlib.suppress(OSError), contextlib.closing(cluster.connect(node_id)) as client:
        return client.get_info().get("lease_valid") == "1"
    return False


def back_up_after_restart():
    with Cluster(3) as cluster:
        directory = cluster.directory
        if IS_STALE:
            cluster.stop_node(0, 15)
        if IS_REVERTED:
            assert cluster.run_operator_command("backup", directory / "old.img").returncode == 0
            stop_disk(cluster)
            shutil.copy(directory / "disk.state", directory / "old.state")
            assert cluster.run_operator_command("restore", directory / "old.img").returncode == 0
            cluster.start_disk()
            time.sleep(1)
            if not IS_STALE:
                cluster.wait_until_healthy()
            assert wait_until(lambda: has_lease(cluster, 1), 20)
        client = cluster.connect(1)
        client.acquire_lock("seat", "EX")
        assert client.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        stop_disk(cluster)
        for node_id in range(3) if "--stopped" in sys.argv else []:
            cluster.stop_node(node_id)
        if IS_REVERTED and not IS_CONTROL:
            next(directory.glob("disk.img.replaced-*")).rename(directory / "disk.img")
            (directory / "old.state").rename(directory / "disk.state")
        if not IS_REVERTED:
            cluster.stop_node(0)
            for name in [] if IS_CONTROL else ["disk.img", "disk.state", "node-0.state"]:
                (directory / name).rename(directory / f"unmounted-{name}")
            cluster.start_node(0)
        (directory / "disk.pid").unlink()
        cluster.start_disk()
        assert wait_until((directory / "disk.pid").exists, 10)
        time.sleep(4)
        if IS_STALE:
            cluster.start_node(0)
            cluster.confirm_image()
            assert wait_until(lambda: has_lease(cluster, 0), 20), cluster.read_log("node-0")
            for node_id in (1, 2):
                (directory / f"node-{node_id}.state").unlink()
        print(cluster.run_operator_command("status").stdout)
        result = cluster.run_operator_command("backup", directory / "backup.img")
        print(result.stdout, result.stderr)
        if result.returncode != 0:
            return False, "the backup was refused"
        with open(directory / "backup.img", "rb") as backup:
            backup.seek(DATA_OFFSET)
            content = backup.read(4)
        return content != b"sold", (
            f"expected: a refusal, or b'sold' in the backup; actual: exit status 0 and {content}")


run_reproduction(back_up_after_restart)
