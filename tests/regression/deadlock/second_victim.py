# case: DL-3 @race
"""Both requests of a deadlock of two conversions get the deadlock error.

Three transactions hold `table` in PR. The third waits for `row`, which the first holds. The first
and then the second convert to EX. Cancelling the first conversion alone breaks both cycles. No
fault is injected.
Control: the second transaction has a higher victim cost, so the shortcut for two conversions
declines.
"""

import sys
import time

from harness import Cluster, run_reproduction

TRIAL_COUNT = 100


def run_trial(clients, index):
    """Return whether both conversions got the deadlock error."""
    first, second, third = clients
    if "--control" in sys.argv:
        assert second.execute("TXN.COST", 1) == "OK"
    lock_ids = [client.acquire_lock(f"table/{index}", "PR") for client in clients]
    first.acquire_lock(f"row/{index}", "EX")
    for row_index in range(3):
        third.acquire_lock(f"other/{index}/{row_index}", "EX")
    third.acquire_lock(f"row/{index}", "EX", "ASYNC")
    assert third.read_push()[0] == "queued"
    first.send("CONVERT", lock_ids[0], "EX", "ASYNC")
    while first.read_push()[0] != "queued":
        pass
    second.send("CONVERT", lock_ids[1], "EX", "ASYNC")
    first.read_reply()
    second.read_reply()
    victims = set()
    deadline = time.monotonic() + 0.15
    while time.monotonic() < deadline:
        for client in clients:
            if client.read_push(0.001)[-1] == "DEADLOCK":
                victims.add(client)
                client.execute("UNLOCKALL")
    for client in clients:
        client.execute("UNLOCKALL")
        client.pushes.clear()
    return {first, second} <= victims


def run_trials():
    with Cluster(3) as cluster:
        clients = [cluster.connect(node_id) for node_id in range(3)]
        fault_count = sum(run_trial(clients, index) for index in range(TRIAL_COUNT))
        return (
            fault_count > 0,
            f"cycles that lost both conversions: expected 0, actual {fault_count} of {TRIAL_COUNT}",
        )


run_reproduction(run_trials)
