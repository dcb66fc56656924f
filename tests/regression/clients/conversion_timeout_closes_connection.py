# case: CLIENT-8 @race
"""The timeout of a Python conversion from CW to PR ends every lock of the client.

Trigger: node 0 is paused for 0.78 s, which does not evict it. Nothing interrupts the caller.
--control converts from CW to PW, with the same pause and the same LockTimeoutError.
"""

import contextlib
import sys
import threading
import time

from harness import Cluster, run_reproduction

import interlock

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 6


def run_trial(cluster, index):
    """Return whether node 1 got EX on a name that the client has not released."""
    rival = cluster.connect(1)
    with interlock.Client(cluster.directory / "node-0.sock") as client:
        table_lock = client.acquire(f"@0/table/{index}", "CW")
        seat_lock = client.acquire(f"seat/{index}", "EX")
        cluster.pause_node(0)
        threading.Timer(0.78, cluster.resume_node, [0]).start()
        with contextlib.suppress(interlock.LockTimeoutError):
            table_lock.convert("PW" if IS_CONTROL else "PR", timeout=0.2)
        time.sleep(0.5)
        assert cluster.connect(0).get_info()["rejoin_count"] == "0", "node 0 was evicted"
        return isinstance(rival.execute("LOCK", seat_lock.name, "EX", "TIMEOUT", 500), int)


def run_scenario():
    with Cluster(2) as cluster:
        loss_count = sum(run_trial(cluster, index) for index in range(TRIAL_COUNT))
    return (
        loss_count > 0,
        (
            "expected: after LockTimeoutError the client keeps its locks; actual: node 1 got EX on "
            f"its unrelated EX lock's name in {loss_count} of {TRIAL_COUNT} trials"
        ),
    )


run_reproduction(run_scenario)
