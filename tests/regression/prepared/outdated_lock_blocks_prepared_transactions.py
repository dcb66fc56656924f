# case: PREP-9 @race
"""Two prepared transactions hold conflicting modes on one name, and neither can be adopted.

Trigger: the keeper, node 0, is paused. The prepared transaction sale-1 on node 1 converts its EX on
a name of node 2 down to CR, and sale-2 on node 2 is granted PW. Nodes 0 and 1 are then killed, and
sale-2 is prepared and orphaned.
Expected: no recovery is pending and no session holds either transaction, so "Adoption: Succeeds"
(docs/reference/prepared-transactions.md), at least for sale-2, whose every step was acknowledged.
A fix may also withhold the grant of PW. With --control, node 0 is not paused.
"""

import sys
import time

from harness import Cluster, ErrorReply, run_reproduction
from prepared_fixture import execute_until_answered, list_entries, wait_for_recoveries

NAME = "@2/seat"


def reproduce():
    with Cluster(4) as cluster:
        first, second = cluster.connect(1), cluster.connect(2)
        lock_id = first.acquire_lock(NAME, "EX")
        assert first.execute("TXN.PREPARE", "sale-1") == "OK"
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        first.send("CONVERT", lock_id, "CR")
        if not isinstance(second.execute("LOCK", NAME, "PW", "TIMEOUT", 500), int):
            return False, "PW was not granted before the log had the down-conversion"
        time.sleep(0.05)
        cluster.stop_node(1)
        cluster.stop_node(0)
        wait_for_recoveries(cluster, (2, 3))
        assert execute_until_answered(second, "TXN.PREPARE", "sale-2") == "OK"
        assert second.execute("TXN.END", "ORPHAN") == 1

        client = cluster.connect(3)
        modes = [entry["held_mode"] for entry in list_entries(client, "LOCK.QUERY", NAME)]
        errors = []
        for global_id in ("sale-2", "sale-1"):
            start_time = time.monotonic()
            if isinstance(reply := client.execute("TXN.ADOPT", global_id), ErrorReply):
                errors.append(f"{global_id} after {time.monotonic() - start_time:.1f} s: {reply}")
            client.execute("TXN.END", "ORPHAN")
        return any(error.startswith("sale-2") for error in errors), f"held {modes=} {errors=}"


run_reproduction(reproduce)
