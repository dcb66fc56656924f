# case: CLIENT-24 @race
"""asyncio: a wait for the first of two locks causes DeadlockError without a cycle.

No fault. Inside a `with` block, a task waits for either seat with asyncio.wait(FIRST_COMPLETED).
The holder of seat 1 waits for that block's lock. The holder of seat 2 waits for nothing, and
releases it after 1.5 s, so every request can be granted. With --control, the task learns of the
first grant from an Event.
"""

import asyncio
import sys

import harness
import interlock.aio


async def run_scenario(cluster):
    buyer, first_holder, second_holder = [
        await interlock.aio.connect(cluster.directory / f"node-{index % 2}.sock")
        for index in range(3)]
    barrier, error_names = asyncio.Barrier(3), []

    async def buy_any_seat():
        async with buyer.acquire("train", "EX"):
            await barrier.wait()
            tasks = [asyncio.ensure_future(buyer.acquire(f"seat/{seat}", "EX")) for seat in (1, 2)]
            if "--control" in sys.argv:
                event = asyncio.Event()
                for task in tasks:
                    task.add_done_callback(lambda _: event.set())
                await event.wait()
            else:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                if not task.cancel():
                    await task.result().release()

    async def hold_first_seat():
        async with first_holder.acquire("seat/1", "EX"):
            await barrier.wait()
            async with first_holder.acquire("train", "EX"):
                pass

    async def hold_second_seat():
        async with second_holder.acquire("seat/2", "EX"):
            await barrier.wait()
            await asyncio.sleep(1.5)

    for result in await asyncio.gather(buy_any_seat(), hold_first_seat(), hold_second_seat(),
                                       return_exceptions=True):
        if result is not None:
            assert isinstance(result, interlock.DeadlockError), result
            error_names.append(type(result).__name__)
    return bool(error_names), f"errors: expected none, actual {error_names}"


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_scenario(cluster))


harness.run_reproduction(reproduce_fault)
