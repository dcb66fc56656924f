# case: API-52 @race
"""A leave gives no grace period to a running transaction while the node has no lock.

With --control, the transaction has a lock.
"""

import sys

from harness import NO_REPLY, Cluster, run_reproduction


def run_scenario():
    with Cluster(2, extra_config="[sessions]\nleave_grace_period_ms = 30000\n") as cluster:
        client = cluster.connect(0)
        lock_id = client.acquire_lock("row", "EX")
        if "--control" not in sys.argv:
            assert client.execute("UNLOCK", lock_id) == "OK"
        cluster.nodes[0].terminate()
        push = client.read_push(3)
    return push != NO_REPLY, f"expected no push in the grace period, actual {push}"


run_reproduction(run_scenario)
