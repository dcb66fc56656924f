# case: RANGE-7
"""A paused master's own queued range request must not delay a waiter for a disjoint range.

Node 3 masters a name, queues for [0, 10) of it, and pauses. After its demotion, the holder of
[100, 110) releases, and the waiter for that range must be granted. With --control node 3 holds
[0, 10) instead. With the default suspicion timeout (--default-timing) the delay is about 1 s.
"""

import itertools
import sys
import time

from harness import Cluster, run_reproduction, wait_until

CONFIG = "" if "--default-timing" in sys.argv else "[timing]\nsuspicion_timeout_ms = 20000\n"


def reproduce():
    with Cluster(4, extra_config=CONFIG) as cluster:
        paused, holder, waiter = cluster.connect(3), cluster.connect(1), cluster.connect(2)
        name = next(name for name in map("seat/{}".format, itertools.count())
                    if holder.execute("LOCATE", name)[0] == 3)
        lock_id = holder.acquire_lock(name, "EX", "INTRANGE", 100, 110)
        if "--control" not in sys.argv:
            holder.acquire_lock(name, "EX", "INTRANGE", 0, 10)
        paused.acquire_lock(name, "EX", "INTRANGE", 0, 10, "ASYNC")
        waiter.acquire_lock(name, "EX", "INTRANGE", 100, 110, "ASYNC")
        assert waiter.read_push()[0] == "queued"
        time.sleep(1.5)
        cluster.pause_node(3)
        assert wait_until(lambda: holder.execute("LOCATE", name)[0] != 3, 15), "no demotion"
        time.sleep(0.05)
        assert holder.execute("UNLOCK", lock_id) == "OK"
        start_time = time.monotonic()
        push = waiter.read_push()
        elapsed_s = time.monotonic() - start_time
        return (push[0] != "granted" or elapsed_s > 0.4,
                f"the waiter got {push} {elapsed_s:.3f} s after the release")


run_reproduction(reproduce)
