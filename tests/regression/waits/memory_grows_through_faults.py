# case: WAIT-12 @race @manual
"""A node that stays a member grows through the others' restarts, at a constant number of locks.

Nodes 1 and 2 are killed and restarted in turn, and their sessions take the same locks again.
--control leaves the restarts out.
"""

import re
import sys
import time
from pathlib import Path

from harness import Cluster, encode_command, run_reproduction

LOCK_COUNT = 100_000  # Of each node.
BATCH_SIZE = 5000
RESTART_COUNT = 18
TRIM_TIME_S = 25
MAX_GROWTH = 1.1


def acquire_rows(cluster, node_id):
    client = cluster.connect(node_id)
    for start in range(0, LOCK_COUNT, BATCH_SIZE):
        names = [f"row/{node_id}/{index}" for index in range(start, start + BATCH_SIZE)]
        client.socket.sendall(b"".join(encode_command("LOCK", name, "EX") for name in names))
        assert all(isinstance(client.read_reply(), int) for _ in names)
    return client


def measure_resident_kib(process):
    time.sleep(TRIM_TIME_S)
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])


def reproduce():
    with Cluster(3) as cluster:
        clients = [acquire_rows(cluster, node_id) for node_id in range(3)]
        initial_kib = measure_resident_kib(cluster.nodes[0])
        for index in range(0 if "--control" in sys.argv else RESTART_COUNT):
            node_id = 1 + index % 2
            cluster.stop_node(node_id)
            cluster.start_node(node_id)
            cluster.wait_until_healthy(60)
            clients[node_id] = acquire_rows(cluster, node_id)
        final_kib = measure_resident_kib(cluster.nodes[0])
    return final_kib > MAX_GROWTH * initial_kib, f"KiB before and after: {initial_kib}, {final_kib}"


run_reproduction(reproduce)
