# case: API-104 @race
"""LOCK.QUERY must list a prepared lock while that is orphaned or adopted, in either state.

A prepared transaction holds one name in EX throughout. Node 2 orphans and adopts it repeatedly,
while node 3 queries the name. Node 0 is the keeper, and node 1 the master. No fault is needed.
--slow-holder and --slow-keeper widen each of the two races, by a round trip of 40 ms between that
node and the master. With --control the holder converts between EX and PW instead.
"""

import itertools
import sys
import time

from harness import Cluster, run_reproduction, start_thread
from link_fixture import SlowLinkCluster

SLOW_ID = 0 if "--slow-keeper" in sys.argv else 2
ROUND_TRIP_S = 0.04 if {"--slow-holder", "--slow-keeper"} & set(sys.argv) else 0


def reproduce():
    with SlowLinkCluster(4, linked_ids=(1, SLOW_ID)) if ROUND_TRIP_S else Cluster(4) as cluster:
        holder, observer = cluster.connect(2), cluster.connect(3)
        name = next(name for name in map("seat/{}".format, itertools.count())
                    if holder.execute("LOCATE", name)[0] == 1)
        lock_id = holder.acquire_lock(name, "EX")
        assert holder.execute("TXN.PREPARE", "sale") == "OK"
        if ROUND_TRIP_S:
            cluster.delay_links({SLOW_ID}, ROUND_TRIP_S)
        deadline = time.monotonic() + 8
        lock_counts = []

        def query_locks():
            while time.monotonic() < deadline:
                if isinstance(locks := observer.execute("LOCK.QUERY", name), list):
                    lock_counts.append(len(locks))

        thread = start_thread(query_locks)
        while time.monotonic() < deadline:
            if "--control" in sys.argv:
                assert all(holder.execute("CONVERT", lock_id, mode) == "OK"
                           for mode in ("PW", "EX"))
                continue
            assert holder.execute("TXN.END", "ORPHAN") == 1
            time.sleep(0.013)
            assert isinstance(reply := holder.execute("TXN.ADOPT", "sale"), list), reply
            time.sleep(0.017)
        thread.join()
        return 0 in lock_counts, (f"{lock_counts.count(0)} of {len(lock_counts)} queries listed no "
                                  f"lock, and {lock_counts.count(2)} two")


run_reproduction(reproduce)
