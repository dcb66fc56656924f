# case: CLIENT-24 @race
"""asyncio: two child tasks of a transaction's block get DeadlockError without a cycle.

No fault. One child holds `page` outside the transaction, and waits for a lock that another client
releases after 1 s. Its sibling then requests `page` in the transaction, and only has to wait.
With --control, the sibling's request is outside the transaction too.
"""

import asyncio
import sys

import harness
import interlock.aio

TRIAL_COUNT = 40


async def run_trial(cluster, index):
    await asyncio.sleep(index * 0.1)
    async with (interlock.aio.connect(cluster.directory / "node-0.sock") as client,
                interlock.aio.connect(cluster.directory / "node-1.sock") as other_client):
        row_lock = await other_client.acquire(f"row/{index}", "EX")

        async def release_row():
            await asyncio.sleep(1)
            await row_lock.release()

        async def read_row():
            async with client.acquire(f"page/{index}", "EX"), client.acquire(f"row/{index}", "PR"):
                pass

        async def lock_page(owner):
            await asyncio.sleep(0.3 + index * 0.005)
            await (await owner.acquire(f"page/{index}", "EX")).release()

        release_task = asyncio.create_task(release_row())
        async with client.begin_transaction() as transaction:
            results = await asyncio.gather(
                read_row(), lock_page(client if "--control" in sys.argv else transaction),
                return_exceptions=True)
        await release_task
    assert all(result is None or isinstance(result, interlock.DeadlockError) for result in results)
    return any(results)


async def run_scenario(cluster):
    failure_count = sum(await asyncio.gather(
        *(run_trial(cluster, index) for index in range(TRIAL_COUNT))))
    return failure_count != 0, (
        f"trials with DeadlockError: expected 0, actual {failure_count} of {TRIAL_COUNT}")


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_scenario(cluster))


harness.run_reproduction(reproduce_fault)
