# case: NODE-22 @race
"""Concurrent LOCK.QUERY calls on a hot table get a healthy node evicted, with no fault.

Node 1 has HOLDER_COUNT CW locks on one table, and each of QUERY_COUNT connections of the other
nodes sends one query. --spread distributes holders and queries over all nodes. --control sends the
queries one after another.
"""

import resource
import sys
import time

from harness import Cluster, run_reproduction

HOLDER_COUNT, QUERY_COUNT = 5000, 2000
HOLDER_NODES, QUERY_NODES = ([0, 1, 2],) * 2 if "--spread" in sys.argv else ([1], [0, 2])


def read_reply_header(client):
    """Return the first line of the query's reply, and discard the rest up to PONG."""
    reply = bytearray()
    while not reply.endswith(b"+PONG\r\n"):
        data = client.socket.recv(1 << 20)
        assert data, "the node closed the connection"
        reply += data
    return bytes(reply[:reply.index(b"\r\n")])


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(3) as cluster:
        holders = [cluster.connect(node_id) for node_id in HOLDER_NODES]
        for index in range(HOLDER_COUNT):
            holders[index % len(holders)].acquire_lock("table/bookings", "CW")
        clients = [cluster.connect(QUERY_NODES[index % len(QUERY_NODES)])
                   for index in range(QUERY_COUNT)]
        headers = set()
        for client in clients:
            client.socket.sendall(b"LOCK.QUERY table/bookings\r\nPING\r\n")
            if "--control" in sys.argv:
                headers.add(read_reply_header(client))
        time.sleep(5)
        eviction_count = cluster.run_operator_command("events").stdout.count("evicted")
        if eviction_count == 0 and not headers:
            headers = set(map(read_reply_header, clients))
        return (eviction_count != 0 or headers != {b"*%d" % HOLDER_COUNT},
                f"expected: 0 evictions; actual: {eviction_count}; reply headers: {headers}")


run_reproduction(reproduce)
