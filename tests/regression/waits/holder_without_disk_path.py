# case: WAIT-2 @race
"""A node that has lost its path to the disk delays other nodes' requests beyond 10 s.

With suspicion_timeout_ms = 30000, a client of node 2 holds a row in EX, and the proxy between
node 2 and the disk stops forwarding. The client pipelines DISK.WRITE and UNLOCK. Node 1 requests
the row. Expected: a grant or TRYAGAIN within 10 s of the failure.
With --control the proxy keeps forwarding.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv
MAX_DELAY_S = 10
TOLERANCE_S = 1


def reproduce_delay():
    with Cluster(
        3, proxied_ids=(2,), extra_config="[timing]\nsuspicion_timeout_ms = 30000\n"
    ) as cluster:
        requester, holder = cluster.connect(1), cluster.connect(2)
        lock_id = holder.acquire_lock("seat/12/7", "EX")
        if not IS_CONTROL:
            cluster.disk_proxy.round_trip_s = 1000
        start_time = time.monotonic()
        holder.send("DISK.WRITE", 4096, "sold", "seat/12/7")
        holder.send("UNLOCK", lock_id)
        reply = requester.execute("LOCK", "seat/12/7", "EX", timeout_s=45)
        delay_s = time.monotonic() - start_time
        outcome = "granted" if isinstance(reply, int) else reply
        return (
            reply == NO_REPLY or delay_s > MAX_DELAY_S + TOLERANCE_S,
            (
                f"expected: granted or TRYAGAIN within {MAX_DELAY_S} s; actual: {outcome} after"
                f" {delay_s:.1f} s"
            ),
        )


run_reproduction(reproduce_delay)
