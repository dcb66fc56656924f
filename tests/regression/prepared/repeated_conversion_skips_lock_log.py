# case: PREP-8
"""A repeated down-conversion of a persistent lock must wait for the lock log.

Trigger: the keeper, node 0, is paused. Node 1 converts a persistent EX on a name of node 2 down to
CR, gets UNACKNOWLEDGED, and repeats the call "to wait again" (docs/reference/embedding.md). Nodes 0
and 1 are then killed.
Expected: if the repeat has succeeded, the orphan is in CR, and a try-lock in PR is granted.
With --control, node 0 is not paused.
"""

import sys

from harness import Cluster, run_reproduction
from prepared_fixture import execute_until_answered, list_entries, wait_for_recoveries

NAME = "@2/seat"


def reproduce():
    with Cluster(4) as cluster:
        holder, client = cluster.connect(1), cluster.connect(2)
        lock_id = holder.acquire_lock(NAME, "EX", "PERSISTENT")
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        replies = [holder.execute("CONVERT", lock_id, "CR", "TIMEOUT", timeout_ms).split()[0]
                   for timeout_ms in (50, 500)]
        cluster.stop_node(1)
        cluster.stop_node(0)
        wait_for_recoveries(cluster, (2, 3))
        modes = [entry["held_mode"] for entry in list_entries(client, "ORPHAN.LIST")]
        try_lock = execute_until_answered(client, "LOCK", NAME, "PR", "NOWAIT")
        return (replies[-1] == "OK" and modes != ["CR"],
                f"CONVERT: {replies}; orphan: {modes}; LOCK PR NOWAIT: {try_lock}")


run_reproduction(reproduce)
