# case: NODE-51 @race @manual
"""A short pause of the master of a hot name ends in its eviction, many seconds later (NODE-51).

Node 1 masters a table, and has HOLDER_COUNT locks on it in CW. It pauses for PAUSE_S, which only
demotes it, and one of its sessions requests CW on the table meanwhile. Expected: the request ends
within MAX_DELAY_S, and node 1 stays a member. With --control the request is for another name.
"""

import itertools
import sys
import time

from harness import Cluster, run_reproduction
from stress_fixture import Driver, list_events

HOLDER_COUNT = 800_000
PAUSE_S = 0.3
MAX_DELAY_S = 5


def reproduce():
    with Cluster(3) as cluster:
        client = cluster.connect(1)
        names = (f"table/{index}" for index in itertools.count())
        table = next(name for name in names if client.execute("LOCATE", name)[0] == 1)
        holder = Driver(cluster, 1)
        counters = holder.execute("request", table, HOLDER_COUNT, 1, "CW 0 - 0")
        assert counters["granted"] == HOLDER_COUNT, counters
        cluster.pause_node(1)
        client.send("LOCK", "other" if "--control" in sys.argv else table, "CW")
        time.sleep(PAUSE_S)
        cluster.resume_node(1)
        start_time = time.monotonic()
        reply = client.read_reply(30)
        delay_s = time.monotonic() - start_time
        time.sleep(5)
        events = list_events(cluster)
    print(*events, sep="\n")
    eviction_count = sum("evicted" in event for event in events)
    return eviction_count != 0 or delay_s > MAX_DELAY_S, (
        f"evictions: {eviction_count}; reply after {delay_s:.1f} s: {reply}")


run_reproduction(reproduce)
