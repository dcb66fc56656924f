# case: DL-9 @race
"""A cycle through a paused member outlasts 2 s. suspicion_timeout_ms is 30000.

The transaction on node 2 waits first. Node 2 is then paused, and node 1 closes the cycle.
--control leaves the pause out.
"""

import sys

from harness import NO_REPLY, Cluster, run_reproduction


def reproduce():
    with Cluster(3, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        victim, other = cluster.connect(1), cluster.connect(2)
        assert other.execute("TXN.COST", 1) == "OK"
        victim.acquire_lock("@0/seat/1", "EX")
        other.acquire_lock("@0/seat/2", "EX")
        other.acquire_lock("@0/seat/1", "EX", "ASYNC")
        assert other.read_push()[0] == "queued"
        if "--control" not in sys.argv:
            cluster.pause_node(2)
        reply = victim.execute("LOCK", "@0/seat/2", "EX", "TIMEOUT", 2500)
        cluster.resume_node(2)
    assert reply != NO_REPLY, "the request has not ended"
    return reply.get_code() != "DEADLOCK", f"expected: DEADLOCK within 2 s; actual: {reply}"


run_reproduction(reproduce)
