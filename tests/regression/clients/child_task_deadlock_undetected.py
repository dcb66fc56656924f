# case: CLIENT-24
"""A deadlock is never broken if a child task, which is given the transaction, makes the request.

Trigger: no fault. The inner acquire() runs in asyncio.wait_for() or asyncio.gather(), which start a
task in Python 3.11. --control awaits it directly.
"""

import asyncio
import sys

from harness import Cluster, run_reproduction

import interlock.aio

WRAPPERS = {"await": lambda request: request} if "--control" in sys.argv else {
    "wait_for": lambda request: asyncio.wait_for(request, 60), "gather": asyncio.gather}


async def count_victims(cluster, wrapper_name):
    barrier, errors = asyncio.Barrier(2), []

    async def lock_rows(index):
        try:
            async with (interlock.aio.connect(cluster.directory / f"node-{index}.sock") as client,
                        asyncio.timeout(4), client.begin_transaction() as transaction,
                        client.acquire(f"{wrapper_name}/{index}", "EX")):
                await barrier.wait()
                await WRAPPERS[wrapper_name](
                    transaction.acquire(f"{wrapper_name}/{1 - index}", "EX"))
        except (interlock.DeadlockError, TimeoutError) as error:
            errors.append(type(error))

    await asyncio.gather(lock_rows(0), lock_rows(1))
    return errors.count(interlock.DeadlockError)


def run_scenario():
    with Cluster(2) as cluster:
        counts = {name: asyncio.run(count_victims(cluster, name)) for name in WRAPPERS}
    return set(counts.values()) != {1}, f"victims in 4 s: expected 1, actual {counts}"


run_reproduction(run_scenario)
