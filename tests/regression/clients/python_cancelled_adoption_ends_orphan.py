# case: CLIENT-30 @race
"""asyncio: an adoption that ends with CancelledError destroys the orphan.

No fault. The application cancels the adopting task and leaves the transaction's block, while the
grant is still unread in the socket. --control awaits the cancelled task before it leaves the block.
"""

import asyncio
import sys
import time

import harness
import interlock.aio


async def run_scenario(cluster):
    async with interlock.aio.connect(cluster.directory / "node-0.sock") as client:
        lock = await client.acquire("seat", "EX", persistent=True)
        await lock.release(orphan=True)
        async with client.begin_transaction() as transaction:
            task = asyncio.ensure_future(transaction.adopt_orphan("seat", "EX"))
            await asyncio.sleep(0)  # The task sends its command.
            time.sleep(0.1)  # Other work of the event loop.
            task.cancel()
            if "--control" in sys.argv:
                await asyncio.wait([task])
        await asyncio.wait([task])
        assert task.cancelled(), task
        orphan_count = len(await client.list_orphans())
    reply = cluster.connect(1).execute("LOCK", "seat", "EX", "TIMEOUT", 300)
    return orphan_count == 0, (
        f"the adoption was cancelled; {orphan_count} orphans; another node's LOCK EX: {reply}")


def reproduce():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_scenario(cluster))


harness.run_reproduction(reproduce)
