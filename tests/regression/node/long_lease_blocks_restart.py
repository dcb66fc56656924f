# case: NODE-2 @race
"""With lease_period_ms above 30,000, no node can join after all nodes have crashed.

The nodes are restarted whenever they exit with a failure, as the systemd unit does.
--control uses lease_period_ms = 20,000.
"""

import contextlib
import sys
import time

from harness import Cluster, run_reproduction

LEASE_PERIOD_MS = 20_000 if "--control" in sys.argv else 32_000
TIMEOUT_S = 105  # Three lease periods: a join needs one, and the fence at most one more.


def try_lock(cluster):
    with contextlib.suppress(OSError):
        client = cluster.connect(0)
        reply = client.execute("LOCK", "seat", "EX", "TIMEOUT", 500)
        client.close()
        return isinstance(reply, int)
    return False


def reproduce_fault():
    with Cluster(2, extra_config=f"[timing]\nlease_period_ms = {LEASE_PERIOD_MS}\n") as cluster:
        assert try_lock(cluster), "no grant before the crash"
        for node_id in range(2):
            cluster.pause_node(node_id)
        for node_id in range(2):
            cluster.stop_node(node_id)
        start_time, start_count = time.monotonic(), 0
        prefix = (
            f"lease_period_ms={LEASE_PERIOD_MS}: expected a grant within {TIMEOUT_S} s of a full"
            " crash; actual:"
        )
        while time.monotonic() - start_time < TIMEOUT_S:
            for node_id in range(2):
                if cluster.nodes[node_id].poll() is not None:
                    cluster.start_node(node_id)
                    start_count += 1
            if try_lock(cluster):
                return False, f"{prefix} a grant after {time.monotonic() - start_time:.1f} s"
            time.sleep(0.5)
        errors = [
            line
            for line in cluster.read_log("node-0").splitlines()
            if line.startswith("interlock: error")
        ]
        return True, f"{prefix} no grant after {start_count} node starts; last error: {errors[-1:]}"


run_reproduction(reproduce_fault)
