# case: CLIENT-54 @race
"""Two clients poll wait_for_grant() inside their blocks, more often than a peer's round trip.

No fault. Their cycle has no victim. With --control, each call has no timeout.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import interlock
from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

POLL_INTERVAL_S = None if "--control" in sys.argv else 0.005


def run_client(cluster, barrier, index):
    with (interlock.Client(cluster.directory / f"node-{index + 1}.sock") as client,
          client.acquire(f"row/{index}", "EX")):
        barrier.wait()
        lock = client.request_lock(f"row/{1 - index}", "EX", timeout=4)
        try:
            while not lock.wait_for_grant(POLL_INTERVAL_S):
                pass
        except interlock.InterlockError as error:
            return type(error).__name__
    return "granted"


def run_scenario():
    with SlowLinkCluster(3) as cluster, ThreadPoolExecutor() as executor:
        cluster.delay_links({0, 1, 2}, 0.02)
        barrier = threading.Barrier(2, timeout=30)
        outcomes = sorted(executor.map(lambda index: run_client(cluster, barrier, index), (0, 1)))
    return outcomes != ["DeadlockError", "granted"], f"expected one victim, actual {outcomes}"


enter_private_namespace()
run_reproduction(run_scenario)
