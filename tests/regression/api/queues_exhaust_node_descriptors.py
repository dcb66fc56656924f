# case: API-107
"""Completion queues take the descriptors that a node reserves for its peers and its disk.

Node 0 has a hard limit of 1,024 open files. An attached process creates queues until one is
refused, and then retries every 20 ms. The disk service is restarted, which must evict nobody.
Expected: node 0 keeps its EX lock.

--control fills node 0 with socket connections instead, and retries those.
"""

import contextlib
import ctypes
import resource
import sys
import time

import harness
from c_api import call_function, get_output

DESCRIPTOR_LIMIT = 1024
RETRY_INTERVAL_S = 0.02


def check_membership():
    resource.setrlimit(resource.RLIMIT_NOFILE, (8 * DESCRIPTOR_LIMIT, 8 * DESCRIPTOR_LIMIT))
    cluster = harness.Cluster(3)
    start_process = cluster.start_process
    connections = []

    def start_limited_process(log_name, *command):
        prefix = ("prlimit", f"--nofile={DESCRIPTOR_LIMIT}") if log_name == "node-0" else ()
        return start_process(log_name, *prefix, *command)

    def try_take_descriptor():
        if "--control" not in sys.argv:
            return call_function("node_create_queue", node, ctypes.byref(ctypes.c_uint64())) == "ok"
        with contextlib.suppress(OSError):
            connection = cluster.connect(0)
            if connection.execute("PING") == "PONG":
                connections.append(connection)
                return True
        return False

    def retry_forever():
        while True:
            if not try_take_descriptor():
                time.sleep(RETRY_INTERVAL_S)

    cluster.start_process = start_limited_process
    with cluster:
        holder, competitor = cluster.connect(0), cluster.connect(1)
        holder.acquire_lock("seat", "EX")
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        while try_take_descriptor():
            pass
        harness.start_thread(retry_forever)
        cluster.disk.terminate()
        cluster.disk.wait()
        time.sleep(0.5)
        cluster.start_disk()
        time.sleep(2)
        reply = competitor.execute("LOCK", "seat", "EX", "TIMEOUT", 12000)
        lease = holder.execute("LEASE")
        return isinstance(reply, int) or not isinstance(lease, int) or lease == 0, (
            "expected: node 0 has its lease and its lock;"
            f" actual: LEASE on node 0: {str(lease)[:20]}; LOCK on node 1: {str(reply)[:20]}")


harness.run_reproduction(check_membership)
