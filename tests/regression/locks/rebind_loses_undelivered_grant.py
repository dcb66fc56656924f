# case: LOCK-16 @race
"""A demoted node must deliver a persistent grant whose master is drained meanwhile.

Node 2 is drained, and has a round trip of 0.2 s to node 0, the keeper. Its persistent requests are
queued on names of node 1. Their holder releases one after another, while node 1 is drained too.
Every request must be granted. With --control node 1 is drained after the last grant.
"""

import itertools
import sys
import time

from harness import run_reproduction, start_thread
from link_fixture import SlowLinkCluster

NAME_COUNT = 100


def reproduce():
    with SlowLinkCluster(3, linked_ids=(0, 2)) as cluster:
        assert cluster.run_operator_command("drain", 2).returncode == 0
        holder, waiter = cluster.connect(0), cluster.connect(2)
        names = list(itertools.islice((name for name in map("seat/{}".format, itertools.count())
                                       if holder.execute("LOCATE", name)[0] == 1), NAME_COUNT))
        lock_ids = [holder.acquire_lock(name, "EX") for name in names]
        pending = {waiter.acquire_lock(name, "EX", "PERSISTENT", "ASYNC"): name for name in names}
        assert all(waiter.read_push()[0] == "queued" for _ in names)
        cluster.delay_links({2}, 0.2)
        for index, lock_id in enumerate(lock_ids):
            if index == NAME_COUNT // 2 and "--control" not in sys.argv:
                start_thread(cluster.run_operator_command, "drain", 1)
            assert holder.execute("UNLOCK", lock_id) == "OK"
            time.sleep(0.01)
        time.sleep(1)
        cluster.delay_links({2}, 0)
        assert cluster.run_operator_command("drain", 1).returncode == 0
        deadline = time.monotonic() + 15
        while pending and isinstance(push := waiter.read_push(deadline - time.monotonic()), list):
            del pending[push[1]]
        for name in list(pending.values())[:1]:
            print(holder.execute("LOCK.QUERY", name), holder.execute("LOCK", name, "PR", "NOWAIT"))
        return bool(pending), f"{len(pending)} of {NAME_COUNT} requests have no outcome after 15 s"


run_reproduction(reproduce)
