# case: CLIENT-25
"""Python's hold_at_least(no_wait=True) waits without a bound.

Trigger: no fault. Another task's hold_at_least() for the same name and transaction is queued.
--control omits that task.
"""

import asyncio
import sys

from harness import Cluster, run_reproduction

import interlock.aio


async def try_hold_lock(socket_path):
    async with interlock.aio.connect(socket_path) as client, asyncio.TaskGroup() as group:
        transaction, outcome = await client.begin_transaction(), "granted"
        task = group.create_task(asyncio.sleep(0) if "--control" in sys.argv
                                 else transaction.hold_at_least("seat/7", "EX"))
        await asyncio.sleep(0.1)
        try:
            async with asyncio.timeout(3):
                await transaction.hold_at_least("seat/7", "EX", no_wait=True)
        except interlock.InterlockError as error:
            outcome = type(error).__name__
        except TimeoutError:
            outcome = "no result in 3 s"
        task.cancel()
    return outcome


def run_scenario():
    with Cluster(1) as cluster:
        holder = cluster.connect(0)
        holder.acquire_lock("seat/7", "EX")
        outcome = asyncio.run(try_hold_lock(cluster.directory / "node-0.sock"))
    return not outcome.endswith("Error"), f"expected: an error at once; actual: {outcome}"


run_reproduction(run_scenario)
