# case: RANGE-6 @race
"""Prepared locks that share one range must not stall or evict the keeper.

Node 1 prepares transactions that each hold many PR locks on the same range of one name, as readers
of the open end of an index do. With --control each lock has a range of its own.
"""

import re
import sys
import time

from harness import Cluster, run_reproduction

TRANSACTION_COUNT, LOCK_COUNT, BATCH_SIZE = 3, 60000, 1000


def acquire_ranges(client, first_index):
    for start in range(first_index, first_index + LOCK_COUNT, BATCH_SIZE):
        client.socket.sendall(b"".join(
            b"LOCK index/date PR INTRANGE %d +inf\r\n" % (index if "--control" in sys.argv else 0)
            for index in range(start, start + BATCH_SIZE)))
        for _ in range(BATCH_SIZE):
            reply = client.read_reply()
            assert isinstance(reply, int), reply


def list_evicted_ids(cluster):
    logs = "".join(cluster.read_log(f"node-{node_id}") for node_id in cluster.nodes)
    return sorted(set(map(int, re.findall(r"node (\d+) \(incarnation \d+\) evicted", logs))))


def reproduce():
    with Cluster(4) as cluster:
        clients, outcomes = [], []
        for number in range(TRANSACTION_COUNT):
            clients.append(cluster.connect(1))
            acquire_ranges(clients[-1], number * LOCK_COUNT)
            start_time = time.monotonic()
            reply = clients[-1].execute("TXN.PREPARE", f"report/{number}")
            outcomes.append((reply[:20], round(time.monotonic() - start_time, 2)))
            if reply != "OK" or list_evicted_ids(cluster):
                break
        time.sleep(2)
        evicted_ids = list_evicted_ids(cluster)
        return bool(evicted_ids), f"{evicted_ids=}; the prepares and their seconds: {outcomes}"


run_reproduction(reproduce)
