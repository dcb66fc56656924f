# case: WAIT-2
# case: WAIT-2 --long-lease
"""B18, F13: the 10 s bound restarts when a node without a disk path is evicted.

Node 2 holds a row in EX, loses its disk path, and pipelines DISK.WRITE and UNLOCK. Node 1 requests
the row. Only node 2 counts the failure, and it is evicted before it sends the stall notice. The
survivors then count from the eviction, while they wait for the recovery handler.

By default the timing is the default, and node 3 loses its disk path together with node 2.
--long-lease: node 2 alone, with no handler, a suspicion timeout of 6 s and a lease of 20 s.
--control sets suspicion_timeout_ms = 30000, so that no node is evicted.
"""

import sys
import time

from harness import Cluster, run_reproduction


def reproduce():
    has_long_lease = "--long-lease" in sys.argv
    suspicion_ms = 30000 if "--control" in sys.argv else 6000 if has_long_lease else 1000
    config = f"[timing]\nsuspicion_timeout_ms = {suspicion_ms}\n"
    if has_long_lease:
        config += "lease_period_ms = 20000\n"
    else:
        config += "[sessions]\nhas_recovery_handler = true\n"
    proxied_ids = (2,) if has_long_lease else (2, 3)
    with Cluster(4, proxied_ids=proxied_ids, extra_config=config) as cluster:
        requester, holder = cluster.connect(1), cluster.connect(2)
        lock_id = holder.acquire_lock("@0/seat", "EX")
        time.sleep(3)  # The rebuilds of the joins count as a failure for 2 s.
        cluster.disk_proxy.round_trip_s = 1000
        start_time = time.monotonic()
        holder.send("DISK.WRITE", 4096, "sold", "@0/seat")
        holder.send("UNLOCK", lock_id)
        reply = requester.execute("LOCK", "@0/seat", "EX", timeout_s=40)
        wait_s = time.monotonic() - start_time
        return wait_s > 10, f"expected: an outcome within 10 s; actual: {wait_s:.1f} s, {reply}"


if __name__ == "__main__":
    run_reproduction(reproduce)
