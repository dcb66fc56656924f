# case: DISK-11 @race
"""`restore` replaces the set of kept-out nodes with that of the backup.

Node 1 is kept out when the backup is taken, and is admitted afterwards. Node 2 is kept out after
the backup. After the restore, node 2 joins without `admit`, and node 1 does not rejoin.

--control: the disk service restarts without the restore.
"""

import sys
import time

from disk_fixture import run_checked_command
from harness import Cluster, run_reproduction, wait_until


def can_write(cluster, node_id):
    client = cluster.connect(node_id)
    client.execute("LOCK", f"seat/{node_id}", "EX")
    reply = client.execute("DISK.WRITE", 4 * node_id, "sold", f"seat/{node_id}")
    client.close()
    return reply == "OK"


def reproduce_bug():
    with Cluster(3) as cluster:
        backup = cluster.directory / "backup.img"
        run_checked_command(cluster, "evict", 1, "--keep-out")
        run_checked_command(cluster, "backup", backup)
        run_checked_command(cluster, "admit", 1)
        cluster.wait_until_healthy()
        run_checked_command(cluster, "evict", 2, "--keep-out")
        cluster.disk.terminate()
        cluster.disk.wait()
        if "--control" not in sys.argv:
            run_checked_command(cluster, "restore", backup)
        cluster.start_disk()
        assert wait_until(lambda: can_write(cluster, 0), 20), cluster.read_log("node-0")
        time.sleep(3)
        writer_ids = [node_id for node_id in range(3) if can_write(cluster, node_id)]
        return (
            writer_ids != [0, 1],
            f"expected: nodes [0, 1] lock and write; actual: nodes {writer_ids}",
        )


run_reproduction(reproduce_bug)
