# case: REC-23 --leave @race
"""While one member is paused and demoted, a restarted node grants nothing.

suspicion_timeout_ms is 30,000. Node 2 is paused, and node 1 starts. Its requests for a free name of
node 0 must be granted within 12 s. The cluster has no persistent lock.

With --leave it has one, and node 3 gets SIGTERM instead. It must exit within 12 s.

--control pauses node 2 after node 1 has joined.
"""

import contextlib
import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
TESTS_LEAVE = "--leave" in sys.argv


def accepts_connections(cluster, node_id):
    with contextlib.suppress(OSError):
        cluster.connect(node_id).close()
        return True


def reproduce():
    with Cluster(4, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        holder = cluster.connect(0)
        if TESTS_LEAVE:
            holder.acquire_lock("prepared", "EX", "PERSISTENT")
        cluster.stop_node(1, signal.SIGTERM)
        if IS_CONTROL:
            cluster.start_node(1)
            cluster.wait_until_healthy()
        time.sleep(1)
        cluster.pause_node(2)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.start_node(1)
        assert wait_until(lambda: accepts_connections(cluster, 1), 10)
        if TESTS_LEAVE:
            cluster.nodes[3].terminate()
            has_exited = wait_until(lambda: cluster.nodes[3].poll() is not None, 12)
            return not has_exited, f"expected: node 3 exits; actual: has_exited={has_exited}"
        client = cluster.connect(1)
        is_granted = wait_until(
            lambda: isinstance(client.execute("LOCK", "@0/free", "EX", "TIMEOUT", 1000), int), 12
        )
        return not is_granted, f"expected: a grant within 12 s; actual: is_granted={is_granted}"


run_reproduction(reproduce)
