# case: NODE-24
"""The end of a transaction without persistent locks waits for an unrelated, demoted member.

suspicion_timeout_ms is 30,000, and node 2 is paused and demoted. On node 0, one transaction ends
with 40,000 persistent locks, and then another with 2,000 plain locks. Node 1 requests one of the
latter. --control keeps the persistent locks.
"""

import sys
import time

from harness import Cluster, run_reproduction
from link_fixture import acquire_persistent_locks


def reproduce():
    with Cluster(3, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        prepared, plain, waiter = cluster.connect(0), cluster.connect(0), cluster.connect(1)
        acquire_persistent_locks(prepared, b"@0/seat/", 40_000)
        for index in range(2000):
            plain.acquire_lock(f"@0/row/{index}", "EX")
        time.sleep(3)
        cluster.pause_node(2)
        for client in (plain, waiter):
            client.execute("LOCK", "@2/probe", "CR", "TIMEOUT", 1000)
        if "--control" not in sys.argv:
            prepared.send("TXN.END")
        time.sleep(0.5)
        start_time = time.monotonic()
        plain.send("TXN.END")
        replies = [waiter.execute("LOCK", f"@0/row/{index}", "EX", timeout_s=40)
                   for index in (0, 1999)]
        wait_s = time.monotonic() - start_time
        return wait_s > 2, f"expected: two grants at once; actual: {replies} after {wait_s:.1f} s"


run_reproduction(reproduce)
