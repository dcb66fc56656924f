# case: CLIENT-26 @race
"""After a cancelled hold_at_least(), Python's rollback leaves the lock raised.

Trigger: no fault. A CR lock is raised to PW after a savepoint. A task's hold_at_least(EX) is
cancelled while its grant is in the socket, and is awaited. --control does not cancel it.
"""

import asyncio
import sys
import time

from harness import Cluster, run_reproduction

import interlock.aio


async def get_mode_after_rollback(socket_path):
    async with interlock.aio.connect(socket_path) as client:
        transaction = await client.begin_transaction()
        await transaction.acquire("table", "CR")
        savepoint = await transaction.create_savepoint()
        await transaction.hold_at_least("table", "PW")
        task = asyncio.create_task(transaction.hold_at_least("table", "EX"))
        await asyncio.sleep(0)
        time.sleep(0.05)
        if "--control" not in sys.argv:
            task.cancel()
        await asyncio.wait([task])
        await transaction.roll_back_to(savepoint)
        return (await client.query_resource("table"))[0].held_mode


def run_scenario():
    with Cluster(1) as cluster:
        mode = asyncio.run(get_mode_after_rollback(cluster.directory / "node-0.sock"))
    return mode != "CR", f"mode after the rollback: expected CR, actual {mode}"


run_reproduction(run_scenario)
