# case: DL-101
"""A deadlock among healthy nodes is not broken until the fence agent of a crashed node has ended.

Node 2 has used `table` in CW, and has only an idle delegation left when it crashes. Its fence agent
takes 12 s, as a power switch can. Two CW holders on healthy nodes then convert to EX.
Expected: one gets DEADLOCK within 2 s, since the lease of node 2 has expired long before.
Actual: neither conversion is even queued, and they get TRYAGAIN some seconds later.

--control: node 2 holds an ordinary CW lock instead of the delegation.
"""

import sys
import time

from harness import Cluster, run_reproduction
from operator_fixture import configure_fence_agents

AGENT_SOURCE = "#!/bin/sh\nif grep -q 'action=off'; then sleep 12; fi\n"
USE_COUNT = 0 if "--control" in sys.argv else 50


def find_table_name(client):
    """Return a name whose directory node is node 0."""
    names = (f"table/{index}" for index in range(1000))
    return next(name for name in names if client.execute("LOCATE", name)[0] == 0)


def run_conversions():
    cluster = Cluster(3)
    configure_fence_agents(cluster, AGENT_SOURCE)
    with cluster:
        *holders, session = map(cluster.connect, range(3))
        table = find_table_name(session)
        lock_ids = [holder.acquire_lock(table, "CW") for holder in holders]
        for _ in range(USE_COUNT):
            session.execute("UNLOCK", session.acquire_lock(table, "CW"))
        if USE_COUNT == 0:
            session.acquire_lock(table, "CW")
        cluster.stop_node(2)
        time.sleep(2)
        start_time = time.monotonic()
        for holder, lock_id in zip(holders, lock_ids):
            assert holder.execute("CONVERT", lock_id, "EX", "ASYNC") == "OK"
        failures = []
        while not failures and time.monotonic() - start_time < 15:
            pushes = [holder.read_push(0.005) for holder in holders]
            failures = [push[2] for push in pushes if push[0] == "failed"]
        duration_s = time.monotonic() - start_time
    return (failures != ["DEADLOCK"] or duration_s > 2,
            f"first failure: expected DEADLOCK within 2 s, actual {failures} after"
            f" {duration_s:.2f} s")


run_reproduction(run_conversions)
