# case: DL-6 @race
"""After a takeover, a cycle between two survivors waits for the failed node's lease.

lease_period_ms is 6,000, which is in the documented range. T1 (node 0) and T2 (node 1) hold a
table in CW. Node 3 masters the table, and is killed. T1 then converts to PR and waits for T2.
T2 requests a second CW lock, which is queued behind that conversion.

Trigger: node 3 had a queued EX request (DDL) on the table when it was killed.
--control: node 3 held the table in CR instead. Its lease is waited out in the same way.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

DEADLOCK_BOUND_S = 2
FAILED_NODE_ID = 3


def reproduce():
    with Cluster(4, extra_config="[timing]\nlease_period_ms = 6000\n") as cluster:
        first, second, ddl = (cluster.connect(node_id) for node_id in (0, 1, FAILED_NODE_ID))
        names = (f"table/{index}" for index in range(1000))
        name = next(name for name in names if first.execute("LOCATE", name)[0] == FAILED_NODE_ID)
        first_lock_id = first.acquire_lock(name, "CW")
        second.acquire_lock(name, "CW")
        if "--control" in sys.argv:
            ddl.acquire_lock(name, "CR")
        else:
            ddl_lock_id = ddl.acquire_lock(name, "EX", "ASYNC")
            assert ddl.read_push(5) == [
                "queued",
                ddl_lock_id,
                "EX",
            ], "the EX request was not queued"
        assert first.execute("LOCATE", name)[1] == FAILED_NODE_ID, f"{name} has another master"
        cluster.stop_node(FAILED_NODE_ID)
        time.sleep(1.5)
        assert first.execute("CONVERT", first_lock_id, "PR", "ASYNC") == "OK"
        time.sleep(0.1)
        second.acquire_lock(name, "CW", "ASYNC")
        start_time = time.monotonic()
        outcomes = []
        while not outcomes and time.monotonic() - start_time < 15:
            pushes = (client.read_push(0.005) for client in (first, second))
            outcomes = [push[2] for push in pushes if push != NO_REPLY and push[0] == "failed"]
        elapsed_s = time.monotonic() - start_time
        return (
            outcomes != ["DEADLOCK"] or elapsed_s > DEADLOCK_BOUND_S,
            (
                f"expected: one DEADLOCK within {DEADLOCK_BOUND_S} s; "
                f"actual: {outcomes or 'both requests still wait'} after {elapsed_s:.2f} s"
            ),
        )


run_reproduction(reproduce)
