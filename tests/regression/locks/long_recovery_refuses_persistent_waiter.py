# case: LOCK-18
"""In a long recovery, a persistent request behind a healthy holder fails at its grant.

Node 3 crashes without any lock, and its recovery stays pending for over 7.5 s. Persistent requests
then wait for about 1 s behind healthy holders, which release one after another.
Expected: every request is granted, since none has waited for the recovery or for 8.5 s.
With --control, the requests are not persistent. With --no-crash, no node fails.
"""

import sys
import time

from harness import Cluster, run_reproduction

REQUEST_COUNT = 1000
ROUND_COUNT = 3
OPTIONS = () if "--control" in sys.argv else ("PERSISTENT",)


def list_failures(cluster, prefix):
    holder, waiter = cluster.connect(0), cluster.connect(1)
    names = [f"{prefix}/{index}" for index in range(REQUEST_COUNT)]
    lock_ids = [holder.acquire_lock(name, "EX") for name in names]
    for name in names:
        waiter.acquire_lock(name, "EX", "ASYNC", *OPTIONS)
    time.sleep(1)
    for lock_id in lock_ids:
        holder.execute("UNLOCK", lock_id)
        time.sleep(0.001)
    outcomes = []
    while len(outcomes) < REQUEST_COUNT:
        push = waiter.read_push()
        assert isinstance(push, list), push
        if push[0] in ("granted", "failed"):
            outcomes.append(push)
    waiter.execute("TXN.END")
    return [push[2:] for push in outcomes if push[0] == "failed"]


def reproduce():
    with Cluster(4, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        time.sleep(1)
        if "--no-crash" not in sys.argv:
            cluster.stop_node(3)
        time.sleep(9)
        failures = [failure for index in range(ROUND_COUNT)
                    for failure in list_failures(cluster, f"seat/{index}")]
        return bool(failures), (f"{len(failures)} of {ROUND_COUNT * REQUEST_COUNT} requests "
                                f"failed: {failures[:1]}")


run_reproduction(reproduce)
