# case: NODE-107 @race @manual
"""The handover of one name with many plain locks gets healthy nodes evicted, one after another.

Each of four nodes has LOCK_COUNT holders of a table in CW, and as many requests queued behind a
request for EX. The table's master is drained. Expected: nobody is evicted. A refusal of the
requests or of the drain is accepted. --control leaves the drain out.
"""

import sys
import time

from harness import Cluster, run_reproduction
from stress_fixture import Driver, list_events

LOCK_COUNT = 500_000


def request_table(drivers):
    for driver in drivers:
        driver.send_command("request table", LOCK_COUNT, 1, "CW 0 - 0")
    return [driver.read_counters() for driver in drivers]


def reproduce():
    with Cluster(4) as cluster:
        holders = [Driver(cluster, node_id) for node_id in range(4)]
        request_table(holders)
        Driver(cluster, 0).execute("request table 1 1 EX 1 - 0")
        request_table([Driver(cluster, node_id) for node_id in range(4)])
        assert not any("evicted" in event for event in list_events(cluster))
        if "--control" not in sys.argv:
            cluster.run_operator_command("drain", cluster.connect(0).execute("LOCATE", "table")[1])
        time.sleep(10)
        events = list_events(cluster)
        fenced_count = sum("fenced" in holder.execute("count") for holder in holders)
    print(*events, sep="\n")
    eviction_count = sum("evicted" in event for event in events)
    return eviction_count != 0, f"evictions: {eviction_count}; fenced holders: {fenced_count} of 4"


run_reproduction(reproduce)
