# case: WAIT-3 @race
"""A request that is queued behind the request of a paused node waits for over 10 s.

suspicion_timeout_ms is 30,000, which is in the documented range. A session on node 0 holds the
table in CW. DDL on node 2 requests EX with TIMEOUT 1000, and node 2 is paused. A session on
node 1 then requests CW, which only the DDL request delays. Without the failure it is granted when
that request times out.

Trigger: SIGSTOP of node 2, which has only a queued request on the table.
--control: no pause.
--holder: a second control. Node 2 is paused, and also holds the table in CR.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

FAILURE_BOUND_S = 10
DDL_TIMEOUT_S = 1
TABLE_NAME = "@0/table"


def reproduce():
    with Cluster(3, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        holder, writer, ddl = (cluster.connect(node_id) for node_id in range(3))
        holder.acquire_lock(TABLE_NAME, "CW")
        if "--holder" in sys.argv:
            reader = cluster.connect(2)
            reader.acquire_lock(TABLE_NAME, "CR")
        ddl_lock_id = ddl.acquire_lock(TABLE_NAME, "EX", "TIMEOUT", DDL_TIMEOUT_S * 1000, "ASYNC")
        assert ddl.read_push(5) == ["queued", ddl_lock_id, "EX"], "the EX request was not queued"
        if "--control" not in sys.argv:
            cluster.pause_node(2)
        failure_time = time.monotonic()
        reply = writer.execute("LOCK", TABLE_NAME, "CW", timeout_s=45)
        elapsed_s = time.monotonic() - failure_time
        outcome = "a grant" if isinstance(reply, int) else reply
        return (
            reply == NO_REPLY or elapsed_s > FAILURE_BOUND_S + DDL_TIMEOUT_S,
            (
                f"expected: a grant or TRYAGAIN within {FAILURE_BOUND_S} s of the DDL request's"
                f" timeout; actual: {outcome} {elapsed_s:.1f} s after the request"
            ),
        )


run_reproduction(reproduce)
