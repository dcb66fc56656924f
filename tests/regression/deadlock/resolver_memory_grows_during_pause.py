# case: DL-13 @race
"""While an unrelated member is paused, the resolver keeps the analysis of every round with a cycle.

suspicion_timeout_ms is 60,000, which is in the documented range. 5,000 requests wait for a healthy
holder, and one session repeats a request that closes a deadlock. Node 3 has no lock. The script
stops once a node has grown by MAX_GROWTH_MIB.

Trigger: SIGSTOP of node 3.
--control: no pause.
"""

import os
import sys
import time
from pathlib import Path

from harness import Cluster, run_reproduction

WAIT_COUNT = 5000
OBSERVATION_TIME_S = 30
MAX_GROWTH_MIB = 500


def get_max_resident_mib(cluster):
    page_counts = (
        int(Path(f"/proc/{node.pid}/statm").read_text().split()[1])
        for node in cluster.nodes.values()
    )
    return max(page_counts) * os.sysconf("SC_PAGE_SIZE") >> 20


def reproduce():
    with Cluster(4, extra_config="[timing]\nsuspicion_timeout_ms = 60000\n") as cluster:
        survivor, victim, holder, waiter = (cluster.connect(node_id) for node_id in (0, 1, 1, 2))
        for index in range(WAIT_COUNT):
            holder.acquire_lock(f"@1/{index}", "EX")
            waiter.acquire_lock(f"@1/{index}", "EX", "ASYNC")
        assert survivor.execute("TXN.COST", 1) == "OK"
        survivor.acquire_lock("@0/a", "EX")
        victim.acquire_lock("@0/b", "EX")
        survivor.acquire_lock("@0/b", "EX", "ASYNC")
        initial_mib = get_max_resident_mib(cluster)
        if "--control" not in sys.argv:
            cluster.pause_node(3)
        start_time = time.monotonic()
        growth_mib = elapsed_s = 0
        while growth_mib <= MAX_GROWTH_MIB and elapsed_s < OBSERVATION_TIME_S:
            victim.execute("LOCK", "@0/a", "EX")
            growth_mib = get_max_resident_mib(cluster) - initial_mib
            elapsed_s = time.monotonic() - start_time
    return (
        growth_mib > MAX_GROWTH_MIB,
        (
            f"expected: no node grows by over {MAX_GROWTH_MIB} MiB; "
            f"actual: {growth_mib} MiB after {elapsed_s:.1f} s"
        ),
    )


run_reproduction(reproduce)
