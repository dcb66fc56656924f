# case: WAIT-11
"""A Python request ends 0.5 s after its timeout if its node hangs.

--control leaves the pause out.
"""

import sys
import time

import interlock
from harness import Cluster, run_reproduction

TIMEOUT_S = 0.1
MAX_DELAY_S = 0.4


def reproduce() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        holder = cluster.connect(0)
        holder.acquire_lock("row", "EX")
        client = interlock.Client(cluster.directory / "node-0.sock")
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        deadline = time.monotonic() + TIMEOUT_S
        try:
            client.acquire("row", interlock.Mode.EX, timeout=TIMEOUT_S)
        except interlock.LockTimeoutError:
            delay_s = time.monotonic() - deadline
            return delay_s > MAX_DELAY_S, f"delay: expected 0 s, actual {delay_s:.2f} s"
    raise AssertionError("the request was granted")


run_reproduction(reproduce)
