# case: CLIENT-16
"""A refused down-conversion lowers Python's lock.mode, although the lock keeps EX.

Trigger: convert(PR, persistent=True) of an EX lock that is not persistent, which the node refuses.
--control omits persistent=True.
"""

import sys

from harness import Cluster, run_reproduction

import interlock

IS_CONTROL = "--control" in sys.argv


def run_scenario():
    with Cluster(1) as cluster, interlock.Client(cluster.directory / "node-0.sock") as client:
        lock, outcome = client.acquire("seat/7", "EX"), "granted"
        try:
            lock.convert("PR", persistent=not IS_CONTROL)
        except interlock.CommandError:
            outcome = "CommandError"
        reported_mode, held_mode = lock.mode, client.query_resource(lock.name)[0].held_mode
    return (
        reported_mode != held_mode,
        (
            "expected: lock.mode is the held mode; "
            f"actual: {outcome}, lock.mode is {reported_mode}, and the node holds {held_mode}"
        ),
    )


run_reproduction(run_scenario)
