# case: NODE-22 @race
"""A slow member that has no lock limits every node to 16 queried names per round trip.

Node 3 has a round trip of ROUND_TRIP_S and is demoted. QUERY_COUNT connections of node 0 each query
their own row, which node 0 masters. --control adds no delay.
"""

import collections
import resource
import sys
import time

from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

ROUND_TRIP_S, QUERY_COUNT = 0.2, 1000


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with SlowLinkCluster(4) as cluster:
        clients = [cluster.connect(0) for _ in range(QUERY_COUNT)]
        for index, client in enumerate(clients):
            client.acquire_lock(f"@0/row/{index}", "EX")
        cluster.delay_links({3}, 0 if "--control" in sys.argv else ROUND_TRIP_S)
        clients[0].execute("LOCK.QUERY", "@0/row/0")
        time.sleep(2)
        start_time = time.monotonic()
        for index, client in enumerate(clients):
            client.send("LOCK.QUERY", f"@0/row/{index}")
        replies = [client.read_reply(30) for client in clients]
        elapsed_s = time.monotonic() - start_time
        counts = collections.Counter(
            "ok" if isinstance(reply, list) else reply[:40] for reply in replies)
        return (counts["ok"] != len(clients),
                f"expected: all ok; actual: {dict(counts)} in {elapsed_s:.2f} s")


enter_private_namespace()
run_reproduction(reproduce)
