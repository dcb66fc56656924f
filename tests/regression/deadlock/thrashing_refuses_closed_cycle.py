# case: DL-11 @race
"""B16: a thrashing period ends a closed cycle with `retryable`, and ends several of its requests.

Repeated deadlocks on node 1 begin a thrashing period. Then 40 transactions on node 2, each with one
row in EX, request the next one's row. Node 2 is paused meanwhile, so it reads all requests at once.
A trial counts only if all 40 are queued, since the cycle is otherwise not closed.

--control: no thrashing period.
"""

import sys
import time
from collections import Counter

from harness import NO_REPLY, Cluster, run_reproduction
from thrashing import begin_thrashing_period

CYCLE_LENGTH = 40
MAX_TRIAL_COUNT = 10


def close_cycle(cluster, prefix):
    """Return the number of `queued` pushes, and the counts of the error codes."""
    clients = [cluster.connect(2) for _ in range(CYCLE_LENGTH)]
    for index, client in enumerate(clients):
        client.acquire_lock(f"{prefix}{index}", "EX")
    cluster.pause_node(2)
    for index, client in enumerate(clients):
        client.send("LOCK", f"{prefix}{(index + 1) % CYCLE_LENGTH}", "EX", "ASYNC")
    cluster.resume_node(2)
    time.sleep(0.5)
    pushes = []
    for client in clients:
        while (push := client.read_push(0.002)) != NO_REPLY:
            pushes.append(push)
    for client in clients:
        client.close()
    return (
        sum(push[0] == "queued" for push in pushes),
        dict(Counter(push[2] for push in pushes if push[0] == "failed")),
    )


def reproduce():
    with Cluster(3) as cluster:
        if "--control" not in sys.argv:
            begin_thrashing_period(cluster)
        for trial_index in range(MAX_TRIAL_COUNT):
            queued_count, errors = close_cycle(cluster, f"@2/{trial_index}/row/")
            if queued_count == CYCLE_LENGTH and errors:
                return errors != {"DEADLOCK": 1}, f"expected: one DEADLOCK; actual: {errors}"
    raise AssertionError(f"none of {MAX_TRIAL_COUNT} trials closed and broke its cycle")


run_reproduction(reproduce)
