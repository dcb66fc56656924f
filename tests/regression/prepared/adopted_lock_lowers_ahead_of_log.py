# case: PREP-24 @race
"""Two prepared transactions hold EX and PW on one name, if one lock was adopted with LOCK ADOPT.

A session of node 1 takes the EX lock of the orphaned prepared transaction sale-1 with LOCK ADOPT.
The keeper, node 0, is paused. The session converts down to CR, and node 2 is granted PW. Nodes 0
and 1 are then killed, and the holder of PW prepares sale-2 and orphans it.

Expected: PW waits for the log, or sale-2, whose every step was acknowledged, can be adopted.

--control adopts with TXN.ADOPT.
"""

import sys
import time

from harness import Cluster, ErrorReply, run_reproduction
from prepared_fixture import execute_until_answered, list_entries, wait_for_recoveries

NAME = "@2/seat"


def run_scenario():
    with Cluster(4) as cluster:
        first, second = cluster.connect(1), cluster.connect(2)
        first.acquire_lock(NAME, "EX")
        assert first.execute("TXN.PREPARE", "sale-1") == "OK"
        assert first.execute("TXN.END", "ORPHAN") == 1
        if "--control" in sys.argv:
            lock_id = first.execute("TXN.ADOPT", "sale-1")[1][0][0]
        else:
            lock_id = first.acquire_lock(NAME, "EX", "ADOPT")
        time.sleep(0.2)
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
        modes = {global_id: [entry["held_mode"] for entry in
                             list_entries(client, "PREPARED.LOCKS", global_id)]
                 for global_id in ("sale-1", "sale-2")}
        reply = client.execute("TXN.ADOPT", "sale-2")
        return isinstance(reply, ErrorReply), f"prepared {modes=}; TXN.ADOPT sale-2: {reply}"


run_reproduction(run_scenario)
