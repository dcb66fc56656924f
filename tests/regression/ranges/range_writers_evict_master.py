# case: RANGE-3
"""Each queued range request visits every holder that it overlaps, which gets the master evicted.

Trigger, without any fault: 100,000 locks hold one key each of one name in PR. 4,000 EX requests for
the windows [i, i + 100,000) arrive in one pipeline, and are queued.

Expected: no node is evicted. Each holder needs only one blocking notice.

`--control` makes the EX requests plain locks.
"""

import sys
import time

import harness
from ranges_fixture import find_name, list_evicted_nodes, run_pipeline, wait_for_outcomes

HOLDER_COUNT = 100_000
WAITER_COUNT = 4000


def reproduce():
    with harness.Cluster(4) as cluster:
        holder, waiter = cluster.connect(0), cluster.connect(1)
        name = find_name(holder, 3)
        run_pipeline(holder, [("LOCK", name, "PR", "ASYNC", "INTRANGE", key, key + 1)
                              for key in range(HOLDER_COUNT)])
        assert len(wait_for_outcomes(holder, HOLDER_COUNT)) == HOLDER_COUNT
        assert not list_evicted_nodes(cluster)

        run_pipeline(waiter, [
            ("LOCK", name, "EX", "ASYNC", "NOTXN",
             *(() if "--control" in sys.argv else ("INTRANGE", key, key + HOLDER_COUNT)))
            for key in range(WAITER_COUNT)])
        wait_for_outcomes(waiter, WAITER_COUNT)
        time.sleep(3)
        evicted_nodes = list_evicted_nodes(cluster)
        return bool(evicted_nodes), f"evicted_nodes={evicted_nodes}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
