# case: CLIENT-22
"""A Python argument above 16 MiB closes the client, which ends all its locks.

Trigger: set_value(), set_label() or acquire() with 16 MiB + 1 bytes.
--control uses 16 MiB, which the node refuses with CommandError.
"""

import sys
import time

from harness import Cluster, run_reproduction

import interlock

ARGUMENT = "x" * ((16 << 20) + (0 if "--control" in sys.argv else 1))
CALLS = {
    "set_value": lambda transaction, lock: lock.set_value(ARGUMENT.encode()),
    "set_label": lambda transaction, lock: transaction.set_label(ARGUMENT),
    "acquire": lambda transaction, lock: transaction.acquire(ARGUMENT, "EX"),
}


def run_scenario():
    outcomes = {}
    with Cluster(1) as cluster:
        for name, call in CALLS.items():
            with interlock.Client(cluster.directory / "node-0.sock") as client:
                transaction = client.begin_transaction()
                try:
                    call(transaction, transaction.acquire(name, "EX"))
                except interlock.InterlockError as error:
                    time.sleep(0.2)
                    holder_count = len(cluster.connect(0).execute("LOCK.QUERY", name))
                    outcomes[name] = (type(error).__name__, holder_count)
    return set(outcomes.values()) != {("CommandError", 1)}, (
        f"expected: CommandError and 1 holder; actual: {outcomes}")


run_reproduction(run_scenario)
