# case: API-50 @race
# case: API-50 --orphan @race
"""API-50 remains for a persistent lock: its release in a leave's grace period returns FENCED.

Node 2, which has only a copy of the lock, pauses for 50 ms. --orphan sends TXN.END ORPHAN.
--control omits the leave.
"""

import sys
import time

from harness import Cluster, run_reproduction


def run_scenario():
    options = ["ORPHAN"] if "--orphan" in sys.argv else []
    with Cluster(3, extra_config="[sessions]\nleave_grace_period_ms = 30000\n") as cluster:
        client = cluster.connect(0)
        client.acquire_lock("@1/row", "EX", "PERSISTENT")
        if "--control" not in sys.argv:
            cluster.nodes[0].terminate()
        time.sleep(0.1)
        cluster.pause_node(2)
        client.send("TXN.END", *options)
        time.sleep(0.05)
        cluster.resume_node(2)
        reply = client.read_reply()
        time.sleep(2)
        orphan_count = len(cluster.connect(1).execute("ORPHAN.LIST"))
    return (
        (reply, orphan_count) != (1, len(options)),
        f"TXN.END: expected 1, actual {reply}; orphan_count={orphan_count}",
    )


run_reproduction(run_scenario)
