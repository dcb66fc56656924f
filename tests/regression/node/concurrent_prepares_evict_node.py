# case: NODE-106 @race @manual
# case: NODE-106 --end @race @manual
"""Large transactions that are prepared at the same time get their healthy node evicted.

One attached process on node 1 has TRANSACTION_COUNT transactions of LOCK_COUNT locks, which is
below the limit of a prepare, and calls `prepare_transaction` for each. Expected: each is prepared
or refused, and node 1 stays a member. With --end they are prepared one after the other, and then
ended at the same time. --control does both one after the other.
"""

import sys
import time

from harness import Cluster, run_reproduction
from stress_fixture import Driver, list_events

TRANSACTION_COUNT = 40
LOCK_COUNT = 50_000


def reproduce():
    with Cluster(3) as cluster:
        bystander = cluster.connect(1)
        lock_id = bystander.acquire_lock("other", "EX")
        driver = Driver(cluster, 1)
        total_count = TRANSACTION_COUNT * LOCK_COUNT
        counters = driver.execute("request row/", total_count, total_count, "EX", LOCK_COUNT, "- 0")
        assert counters["granted"] == total_count, counters
        is_control = "--control" in sys.argv
        driver.execute("prepare batch/", int(is_control or "--end" in sys.argv))
        counters = driver.execute("release", int(is_control or "--end" not in sys.argv))
        time.sleep(2)
        reply = bystander.execute("UNLOCK", lock_id)
        events = list_events(cluster)
    print(*events, sep="\n")
    eviction_count = sum("evicted" in event for event in events)
    return eviction_count != 0, (
        f"evictions: {eviction_count}; outcomes: {counters}; other session's UNLOCK: {reply}")


run_reproduction(reproduce)
