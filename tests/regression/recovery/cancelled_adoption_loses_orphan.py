# case: REC-4 @race
"""A socket adoption that ends with CANCELLED has released the orphan. No fault is needed.

Each round leaves an EX orphan, sends `LOCK name EX ADOPT ASYNC` from another node, and gives up
with TXN.END after 0 to 2 ms. If the push is `failed CANCELLED`, nobody has adopted or purged the
orphan, so it must still be listed and must still exclude a try-lock. --control gives up with CANCEL
before TXN.END.
"""

import collections
import random
import sys
import time

from harness import Cluster, ErrorReply, run_reproduction

DURATION_S = 40
MAX_LOST_COUNT = 5


def run_round(owner, adopter, observer, name):
    """Return "adopted", "kept" or "lost"."""
    assert owner.execute("UNLOCK", owner.acquire_lock(name, "EX", "PERSISTENT"), "ORPHAN") == "OK"
    lock_id = adopter.acquire_lock(name, "EX", "ADOPT", "ASYNC")
    deadline = time.monotonic() + 0.002 * random.random() ** 3
    while time.monotonic() < deadline:
        pass
    if "--control" in sys.argv:
        adopter.execute("CANCEL", lock_id)
        push = adopter.read_push()
        adopter.execute("TXN.END")
    else:
        adopter.execute("TXN.END")
        push = adopter.read_push()
    if push[0] == "granted":
        return "adopted"
    assert push == ["failed", lock_id, "CANCELLED"], push
    reply = observer.execute("LOCK", name, "EX", "NOWAIT")
    observer.execute("UNLOCKALL")
    is_lost = not isinstance(reply, ErrorReply) and not observer.execute(
        "ORPHAN.LIST", "NAME", name
    )
    observer.execute("ORPHAN.PURGE", "NAME", name)
    return "lost" if is_lost else "kept"


def check_adoptions():
    result_counts = collections.Counter()
    with Cluster(3) as cluster:
        clients = [cluster.connect(node_id) for node_id in range(3)]
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline and result_counts["lost"] < MAX_LOST_COUNT:
            result_counts[run_round(*clients, f"prepared/{result_counts.total()}")] += 1
    cancelled_count = result_counts["kept"] + result_counts["lost"]
    return (
        result_counts["lost"] > 0,
        (
            f"orphans gone, with EX granted to a third node, after {cancelled_count} CANCELLED"
            f" adoptions in {result_counts.total()} rounds: expected 0, actual"
            f" {result_counts['lost']}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_adoptions)
