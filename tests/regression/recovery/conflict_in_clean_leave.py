# case: REC-18 @race
"""FAILRETAINED requests get CONFLICT while a node without write locks leaves, although nothing is
retained.

Each client locks and releases `@2/` names that nobody else uses. Meanwhile node 2, which has no
session, gets SIGTERM and restarts. No node has a recovery handler. --control omits FAILRETAINED.
The leaves remain.
"""

import collections
import itertools
import signal
import sys
import threading
import time

from harness import Cluster, ErrorReply, run_reproduction, start_thread

LEAVE_COUNT = 8


def request_private_locks(client, prefix, outcome_counts, stop_event):
    request_options = () if "--control" in sys.argv else ("FAILRETAINED",)
    for index in itertools.count():
        if stop_event.is_set():
            return
        reply = client.execute("LOCK", f"{prefix}/{index}", "EX", *request_options)
        outcome_counts[reply.get_code() if isinstance(reply, ErrorReply) else "granted"] += 1
        client.execute("UNLOCKALL")


def check_leaves():
    with Cluster(4) as cluster:
        stop_event, counters = threading.Event(), [collections.Counter() for _ in range(12)]
        threads = [
            start_thread(
                request_private_locks,
                cluster.connect(index % 2),
                f"@2/client-{index}",
                counter,
                stop_event,
            )
            for index, counter in enumerate(counters)
        ]
        for _ in range(LEAVE_COUNT):
            time.sleep(0.5)
            cluster.stop_node(2, signal.SIGTERM)
            time.sleep(0.3)
            cluster.start_node(2)
            cluster.wait_until_healthy()
        stop_event.set()
        for thread in threads:
            thread.join()
    outcome_counts = sum(counters, collections.Counter())
    return (
        outcome_counts["CONFLICT"] > 0,
        (
            f"unused names during {LEAVE_COUNT} leaves: expected no CONFLICT, actual"
            f" {dict(outcome_counts)}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_leaves)
