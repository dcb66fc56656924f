# case: CLIENT-2 @race
"""Cancelling one task's hold_at_least() takes EX away from another task.

Two tasks of one transaction call hold_at_least(name, EX) on a PR lock. Trigger: the first is
cancelled while its grant is in the socket. No fault is injected. The second task returns, and must
then exclude readers. --control cancels the first task before the grant.
"""

import asyncio
import sys
import time

from harness import Cluster, run_reproduction

import interlock.aio

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 200


async def run_trial(client, reader, name):
    """Return whether `reader` got PR after hold_at_least(name, EX) had returned."""
    reader.acquire_lock(name, "PR")
    async with client.begin_transaction() as transaction:
        await transaction.hold_at_least(name, "PR")
        first_task = asyncio.create_task(transaction.hold_at_least(name, "EX"))
        second_task = asyncio.create_task(transaction.hold_at_least(name, "EX"))
        await asyncio.sleep(0.01)
        if IS_CONTROL:
            first_task.cancel()
            await asyncio.sleep(0.01)
        reader.execute("UNLOCKALL")
        time.sleep(0.002)  # The event loop is busy while the grant arrives.
        first_task.cancel()
        await second_task
        await asyncio.sleep(0.005)
        has_reader_lock = isinstance(reader.execute("LOCK", name, "PR", "NOWAIT"), int)
        reader.execute("UNLOCKALL")
        return has_reader_lock


async def count_violations(cluster):
    reader = cluster.connect(1)
    async with interlock.aio.connect(cluster.directory / "node-0.sock") as client:
        return sum(
            [await run_trial(client, reader, f"seat/{index}") for index in range(TRIAL_COUNT)]
        )


def run_scenario():
    with Cluster(2) as cluster:
        violation_count = asyncio.run(count_violations(cluster))
    return (
        violation_count > 0,
        (
            "expected: node 1 gets CONFLICT for PR after hold_at_least(EX) has returned; "
            f"actual: it got PR in {violation_count} of {TRIAL_COUNT} trials"
        ),
    )


run_reproduction(run_scenario)
