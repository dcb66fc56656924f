# case: CLIENT-39
"""`interlock abort` and Python's groups. No fault. --control omits both triggers.

1. The abort of a group overwrites the unread AbortNotice of the client's transaction.
2. A block with two queued children changes its transaction ID, so `terminate` finds nothing.
"""

import asyncio
import re
import sys

import harness
import interlock.aio

IS_CONTROL = "--control" in sys.argv


async def run_scenario(cluster):
    async def run_command(*arguments):
        return await asyncio.to_thread(cluster.run_operator_command, *arguments)

    async def wait_in_block(client, name, child_count):
        async with client.acquire(name, "EX"):
            await asyncio.gather(*(client.acquire("busy", "PR") for _ in range(child_count)))

    async def find_holder_id(name):
        result = await run_command("locks", "--name", name)
        return re.search(r"\b[0-9a-f]{32}\b", result.stdout)[0]

    holder = cluster.connect(1)
    holder.acquire_lock("busy", "EX")
    client = await interlock.aio.connect(cluster.directory / "node-0.sock")
    transaction = await client.begin_transaction()
    await transaction.acquire("row", "EX")
    tasks = [asyncio.create_task(wait_in_block(client, "page", 1))]
    await asyncio.sleep(0.3)
    for aborted_id in [transaction.id] + ([] if IS_CONTROL else [await find_holder_id("page")]):
        assert (await run_command("abort", aborted_id)).returncode == 0
    notified_ids = []
    while notice := await client.wait_for_notice(0.3):
        notified_ids.append(notice.transaction_id)
    tasks.append(asyncio.create_task(wait_in_block(client, "table", 1 if IS_CONTROL else 2)))
    await asyncio.sleep(0.3)
    holder_id = await find_holder_id("table")
    await asyncio.sleep(2)
    result = await run_command("terminate", holder_id)
    await client.close()
    await asyncio.gather(*tasks, return_exceptions=True)
    return transaction.id not in notified_ids or result.returncode != 0, (
        f"transaction notified: {transaction.id in notified_ids}; terminate: {result.stdout!r}")


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_scenario(cluster))


harness.run_reproduction(reproduce_fault)
