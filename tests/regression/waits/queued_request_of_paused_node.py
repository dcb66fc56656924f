# case: WAIT-3 @race
"""The queued request of a paused node delays other nodes' requests beyond 10 s.

With suspicion_timeout_ms = 30000, node 0 holds a table in CW, and node 2 queues EX with
TIMEOUT 2000. Node 2 is then paused. Node 1 requests CW, which only the queued EX blocks.
Expected: a grant or TRYAGAIN within 10 s of the pause.
With --control node 2 is not paused, and the grant follows the timeout of EX.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv
MAX_DELAY_S = 10
TOLERANCE_S = 1


def find_name(client, directory_node):
    return next(
        name
        for name in (f"table/{index}" for index in range(1000))
        if client.execute("LOCATE", name)[0] == directory_node
    )


def reproduce_delay():
    with Cluster(3, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        holder, requester, ddl_client = (cluster.connect(node_id) for node_id in range(3))
        name = find_name(holder, 0)
        holder.acquire_lock(name, "CW")
        ddl_client.acquire_lock(name, "EX", "ASYNC", "TIMEOUT", 2000)
        push = ddl_client.read_push()
        assert push[0] == "queued", f"expected a queued push, got {push}"
        if not IS_CONTROL:
            cluster.pause_node(2)
        start_time = time.monotonic()
        reply = requester.execute("LOCK", name, "CW", timeout_s=45)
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
