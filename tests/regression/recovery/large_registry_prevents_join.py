# case: REC-8 @race
"""No node can join once a member's persistent locks take more than 256 MiB to send.

Node 0 keeps 600,000 orphans with names and labels of about 240 bytes, all within the documented
limits. Node 1 starts. There is no fault. The cluster must become healthy, and the orphans must
remain.

--control uses a short label, so the snapshot has less than 256 MiB.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction
from link_fixture import acquire_persistent_locks

IS_CONTROL = "--control" in sys.argv
LOCK_COUNT = 600_000
NAME_PREFIX = b"s" * 235
JOIN_TIMEOUT_S = 45


def reproduce():
    with Cluster(2) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        client = cluster.connect(0)
        assert client.execute("TXN.LABEL", "l" * (1 if IS_CONTROL else 240)) == "OK"
        acquire_persistent_locks(client, NAME_PREFIX, LOCK_COUNT, batch_size=500)
        assert client.execute("TXN.END", "ORPHAN", timeout_s=60) == LOCK_COUNT

        cluster.start_node(1)
        deadline = time.monotonic() + JOIN_TIMEOUT_S
        is_healthy = False
        while not is_healthy and time.monotonic() < deadline:
            time.sleep(1)
            is_healthy = cluster.run_operator_command("status").returncode == 0
        log_lines = sorted((cluster.read_log("node-0") + cluster.read_log("node-1")).splitlines())
        print(
            *(line[:170] for line in log_lines if "evicted by" in line or "unacknowledged" in line),
            sep="\n",
        )
        if not is_healthy:
            actual = f"node 1 cannot join within {JOIN_TIMEOUT_S} s"
        elif isinstance(
            cluster.connect(1).execute("LOCK", NAME_PREFIX + b"5", "EX", "NOWAIT"), int
        ):
            actual = "node 0 was evicted, and the orphans are lost"
        else:
            actual = "node 1 joins, and the orphans remain"
        expected = "node 1 joins, and the orphans remain"
        return actual != expected, f"expected: {expected}; actual: {actual}"


run_reproduction(reproduce)
