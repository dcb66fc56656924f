# case: DISK-6 @race
"""After a restore, a lock is granted again while its holder's lease is still valid.

lease_period_ms is 10,000. The backup is taken while the nodes are stopped, so its record has no
member whose lease must expire. A client of node 1 holds EX and reads LEASE. Node 1 is paused, the
backup is restored, and node 0 requests the same name. Only one image is ever served.

--control: the backup is taken while the nodes run.
"""

import signal
import sys
import time

from disk_fixture import run_checked_command
from harness import Cluster, run_reproduction, wait_until

TIMING = "[timing]\nlease_period_ms = 10000\n"


def try_acquire_seat(cluster):
    client = cluster.connect(0)
    is_granted = isinstance(client.execute("LOCK", "seat/1", "EX", "TIMEOUT", 200), int)
    client.close()
    return is_granted


def reproduce_bug():
    with Cluster(2, extra_config=TIMING) as cluster:
        backup = cluster.directory / "backup.img"
        stopped_ids = [] if "--control" in sys.argv else [0, 1]
        for node_id in stopped_ids:
            cluster.stop_node(node_id, signal.SIGTERM)
        run_checked_command(cluster, "backup", backup, "--confirm-image")
        for node_id in stopped_ids:
            cluster.start_node(node_id)
        cluster.wait_until_healthy()

        holder = cluster.connect(1)
        holder.acquire_lock("seat/1", "EX")
        start_time = time.monotonic()
        lease_s = holder.execute("LEASE") / 1000
        cluster.disk.terminate()
        cluster.disk.wait()
        cluster.pause_node(1)
        run_checked_command(cluster, "restore", backup)
        cluster.start_disk()
        assert wait_until(lambda: try_acquire_seat(cluster), 60), cluster.read_log("node-0")
        grant_delay_s = time.monotonic() - start_time
        return (
            grant_delay_s < lease_s,
            (
                f"expected: no second EX grant within the holder's LEASE of {lease_s:.1f} s;"
                f" actual: granted after {grant_delay_s:.1f} s"
            ),
        )


run_reproduction(reproduce_bug)
