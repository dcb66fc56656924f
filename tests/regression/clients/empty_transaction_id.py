# case: CLIENT-14 @race
"""Python's Transaction.id is "" after begin_transaction(victim_cost=1) on a slow node.

Trigger: node 0 is paused for 0.6 s, which does not evict it. --control omits the pause.
"""

import re
import sys
import threading
import time

from harness import Cluster, run_reproduction

import interlock

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 8


def run_scenario():
    transaction_ids = []
    with Cluster(1) as cluster, interlock.Client(cluster.directory / "node-0.sock") as client:
        for _ in range(TRIAL_COUNT):
            if not IS_CONTROL:
                cluster.pause_node(0)
                threading.Timer(0.6, cluster.resume_node, [0]).start()
            with client.begin_transaction(victim_cost=1) as transaction:
                transaction_ids.append(transaction.id)
            time.sleep(0.3)
    invalid_ids = [text for text in transaction_ids if not re.fullmatch("[0-9a-f]{32}", text)]
    return (
        bool(invalid_ids),
        (
            f"expected: {TRIAL_COUNT} IDs of 32 hexadecimal digits; "
            f"actual: {len(invalid_ids)} invalid IDs {invalid_ids}"
        ),
    )


run_reproduction(run_scenario)
