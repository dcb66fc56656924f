# case: LOCK-13 @exclusive
"""One paused node delays a conversion that is compatible with every held mode.

Node 0 masters the name. Node 1 holds PR, and another of its connections waits for EX, so the
planned direct grant has both ends on node 1. Node 1 is paused. Node 2 then converts NL to PR.

Expected: the conversion is granted within 0.4 s, since no conversion is queued ahead of it.
--try-lock converts with NOWAIT, which must be answered as fast.
--control has the waiter on node 3.
"""

import sys
import time

from harness import Cluster, run_reproduction


def reproduce():
    with Cluster(4) as cluster:
        waiter_id = 3 if "--control" in sys.argv else 1
        holder, waiter, converter = map(cluster.connect, (1, waiter_id, 2))
        name = next(name for name in map("row/{}".format, range(1000))
                    if holder.execute("LOCATE", name)[0] == 0)
        converter_lock = converter.acquire_lock(name, "NL")
        holder.acquire_lock(name, "PR")
        waiter_lock = waiter.acquire_lock(name, "EX", "ASYNC")
        assert waiter.read_push()[:2] == ["queued", waiter_lock]
        time.sleep(0.3)
        assert holder.execute("LOCATE", name) == [0, 0]

        cluster.pause_node(1)
        start_time = time.monotonic()
        options = ["NOWAIT"] if "--try-lock" in sys.argv else []
        reply = converter.execute("CONVERT", converter_lock, "PR", *options)
        elapsed_s = time.monotonic() - start_time
    return elapsed_s > 0.4, f"{reply=} {elapsed_s=:.3f}"


run_reproduction(reproduce)
