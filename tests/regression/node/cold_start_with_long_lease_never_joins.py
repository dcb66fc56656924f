# case: NODE-2 @race
"""With lease_period_ms of 30,000 or more, no node starts after a crash of the whole cluster.

The documented range ends at 60,000. The script restarts each node whenever it exits, as the systemd
unit does.

--control uses lease_period_ms = 20000.
"""

import sys
import time

from harness import Cluster, run_reproduction

LEASE_PERIOD_MS = 20_000 if "--control" in sys.argv else 30_000
JOIN_TIMEOUT_S = 75


def reproduce():
    with Cluster(2, extra_config=f"[timing]\nlease_period_ms = {LEASE_PERIOD_MS}\n") as cluster:
        cluster.pause_node(0)
        cluster.stop_node(1)
        cluster.stop_node(0)
        start_time = time.monotonic()
        has_member = False
        while not has_member and time.monotonic() - start_time < JOIN_TIMEOUT_S:
            for node_id, process in list(cluster.nodes.items()):
                if process.poll() is not None:
                    cluster.start_node(node_id)
            time.sleep(1)
            has_member = "  member  " in cluster.run_operator_command("status").stdout
        print(cluster.read_log("node-0").splitlines()[-1])
        outcome = "a node has joined" if has_member else "no node has joined"
        elapsed_s = time.monotonic() - start_time
        return (
            not has_member,
            (
                f"expected: a node joins after one lease period; actual: {outcome} after"
                f" {elapsed_s:.0f} s"
            ),
        )


run_reproduction(reproduce)
