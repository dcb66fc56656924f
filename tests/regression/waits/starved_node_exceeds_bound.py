# case: WAIT-4 --no-demotion @race
# case: WAIT-10 --no-demotion --short-pauses @race
# case: WAIT-9 @race @manual
"""A request behind the queued requests of a node that lacks CPU waits for more than 10 s.

Node 2 runs for 2 ms in every 200 ms, which evicts nobody. Its sessions release a row as soon as
they get it, and a request of node 1 is queued behind them.

--control leaves the pauses out. --no-demotion sets is_demotion_enabled = false.
--short-pauses pauses it for 50 ms at a time, with four times as many sessions.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

SESSION_COUNT, PAUSE_S = (400, 0.05) if "--short-pauses" in sys.argv else (100, 0.2)
BOUND_S = 10


def reproduce():
    config = "[policy]\nis_demotion_enabled = false\n" if "--no-demotion" in sys.argv else ""
    with Cluster(3, extra_config=config) as cluster:
        holder, waiter, starved = (cluster.connect(node_id) for node_id in range(3))
        lock_id = holder.acquire_lock("@0/row", "EX")
        for client in [starved] * SESSION_COUNT + [waiter]:
            client.acquire_lock("@0/row", "EX", "ASYNC", "NOTXN")
            assert client.read_push()[0] == "queued"
        assert holder.execute("UNLOCK", lock_id) == "OK"
        deadline = time.monotonic() + BOUND_S + 0.5
        while (outcome := waiter.read_push(0.002)) == NO_REPLY and time.monotonic() < deadline:
            if "--control" not in sys.argv:
                cluster.pause_node(2)
            if (push := starved.read_push(0.01))[0] == "granted":
                starved.send("UNLOCK", push[1])
            if "--control" not in sys.argv:
                time.sleep(PAUSE_S)
                cluster.resume_node(2)
    return outcome == NO_REPLY, f"expected: an outcome within {BOUND_S} s; actual: {outcome}"


run_reproduction(reproduce)
