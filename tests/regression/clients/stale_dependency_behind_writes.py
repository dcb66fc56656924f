# case: CLIENT-50 @race
"""CLIENT-44 remains if a sibling task's writes exceed the node's 128 KiB of look-ahead. No fault.

The parent's wait has expired 5 ms before the peer requests its lock. --control omits the writes.
"""
import asyncio
import sys

import harness
import interlock.aio


async def run_trial(client, peer):
    blocker = await peer.acquire("y", "EX")
    async with client.acquire("x", "EX"):
        child = asyncio.create_task(client.acquire("y", "EX"))

        async def write_pages():
            await asyncio.sleep(0.195)
            if "--control" not in sys.argv:
                await asyncio.gather(*(client.write_disk(index << 13, bytes(8192))
                                       for index in range(40)))

        writer = asyncio.create_task(write_pages())
        await asyncio.wait([child], timeout=0.2)
        await asyncio.sleep(0.005)
        request = asyncio.create_task(peer.acquire("x", "EX"))

        async def wait_in_block():
            async with blocker:
                await (await request).release()
        other = asyncio.create_task(wait_in_block())
        await asyncio.sleep(0.3)
    results = await asyncio.gather(child, other, writer, return_exceptions=True)
    if not isinstance(results[0], Exception):
        await results[0].release()
    return sum(isinstance(result, interlock.DeadlockError) for result in results)


async def run_trials(cluster):
    clients = [await interlock.aio.connect(cluster.directory / f"node-{index}.sock")
               for index in range(2)]
    victim_count = sum([await run_trial(*clients) for _ in range(5)])
    return victim_count != 0, f"{victim_count} false victims in 5 trials"


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_trials(cluster))


harness.run_reproduction(reproduce_fault)
