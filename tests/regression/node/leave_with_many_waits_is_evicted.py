# case: NODE-110 @race @manual
"""A node with many queued requests is evicted in its graceful leave.

An attached process on node 1 has REQUEST_COUNT requests queued behind the locks of node 0, and node
1 gets SIGTERM. Expected: it leaves, and exits with 0. With --control the requests are granted.
"""

import signal
import sys

from harness import Cluster, run_reproduction
from stress_fixture import Driver, list_events

REQUEST_COUNT = 3_000_000


def reproduce():
    with Cluster(3) as cluster:
        holder, waiter = Driver(cluster, 0), Driver(cluster, 1)
        prefix = "other/" if "--control" in sys.argv else "row/"
        holder.execute("request", prefix, REQUEST_COUNT, REQUEST_COUNT, "EX 0 - 0")
        counters = waiter.execute("request row/", REQUEST_COUNT, REQUEST_COUNT, "PR 1 - 0")
        assert counters.get("queued", 0) + counters.get("granted", 0) == REQUEST_COUNT, counters
        cluster.stop_node(1, signal.SIGTERM)
        events = list_events(cluster)
    print(*events, sep="\n")
    eviction_count = sum("evicted" in event for event in events)
    exit_status = cluster.nodes[1].returncode
    return eviction_count != 0, f"evictions: {eviction_count}; exit status: {exit_status}"


run_reproduction(reproduce)
