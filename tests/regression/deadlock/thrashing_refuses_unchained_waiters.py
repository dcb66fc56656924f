# case: DL-12 @race
"""A thrashing period refuses waiting transactions that block nobody.

Repeated deadlocks on node 1 begin a thrashing period. Then 20 unrelated transactions on node 2,
each with one row in EX, wait for a healthy holder. No request waits for their rows, so they are not
chained.

Trigger: before the period, one request for each of their rows was queued and timed out.
--control: no such request.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction
from thrashing import begin_thrashing_period

UNRELATED_COUNT = 20


def reproduce():
    with Cluster(3) as cluster:
        holder = cluster.connect(0)
        clients = [cluster.connect(2) for _ in range(UNRELATED_COUNT)]
        for index, client in enumerate(clients):
            client.acquire_lock(f"row/{index}", "EX")
            holder.acquire_lock(f"fare/{index}", "EX")
            if "--control" not in sys.argv:
                assert (
                    holder.execute("LOCK", f"row/{index}", "PR", "TIMEOUT", 30).get_code()
                    == "TIMEOUT"
                )
        begin_thrashing_period(cluster)
        for index, client in enumerate(clients):
            client.send("LOCK", f"fare/{index}", "PR")
        time.sleep(1)
        holder.execute("UNLOCKALL")
        replies = [client.read_reply() for client in clients]
    assert NO_REPLY not in replies, "a request has not ended"
    errors = [reply.split(":")[0] for reply in replies if not isinstance(reply, int)]
    return (
        bool(errors),
        (
            f"expected: {UNRELATED_COUNT} grants; actual: {UNRELATED_COUNT - len(errors)} grants "
            f"and {len(errors)} errors {sorted(set(errors))}"
        ),
    )


run_reproduction(reproduce)
