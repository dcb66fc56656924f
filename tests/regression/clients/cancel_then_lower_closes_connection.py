# case: CLIENT-7 @race
"""task.cancel() and then roll_back_to() closes the asyncio client, and ends its locks.

A lock goes from CR to PR after a savepoint, and a task raises it to EX. Trigger: the task is
cancelled while its grant is in the socket, and the rollback follows at once. No fault is injected,
and no conversion is between CW and PR. --control awaits the cancelled task before the rollback.
"""

import asyncio
import sys
import time

from harness import Cluster, run_reproduction

import interlock.aio

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 20


async def run_trial(cluster, rival, index):
    """Return whether `rival` got EX on a name that the transaction locked before its savepoint."""
    name = f"table/{index}"
    async with interlock.aio.connect(cluster.directory / "node-0.sock") as client:
        transaction = await client.begin_transaction()
        seat_lock = await transaction.acquire(f"seat/{index}", "EX")
        await transaction.hold_at_least(name, "CR")
        savepoint = await transaction.create_savepoint()
        await transaction.hold_at_least(name, "PR")
        rival.acquire_lock(name, "PR")
        task = asyncio.create_task(transaction.hold_at_least(name, "EX"))
        await asyncio.sleep(0.01)
        rival.execute("UNLOCKALL")
        time.sleep(0.005)  # The event loop is busy while the grant arrives.
        task.cancel()
        if IS_CONTROL:
            await asyncio.wait([task])
        await transaction.roll_back_to(savepoint)
        await asyncio.sleep(0.05)
        return isinstance(rival.execute("LOCK", seat_lock.name, "EX", "NOWAIT"), int)


def run_scenario():
    with Cluster(2) as cluster:
        rival = cluster.connect(1)
        loss_count = sum(
            asyncio.run(run_trial(cluster, rival, index)) for index in range(TRIAL_COUNT)
        )
    return (
        loss_count > 0,
        (
            "expected: an EX lock from before the savepoint stays held; "
            f"actual: node 1 got EX on its name in {loss_count} of {TRIAL_COUNT} trials"
        ),
    )


run_reproduction(run_scenario)
