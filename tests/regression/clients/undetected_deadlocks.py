# case: CLIENT-49 repeat_hold
# case: CLIENT-49 mix_children
# case: CLIENT-49 poll_in_child @race
# case: CLIENT-49 enter_in_child
"""Real cycles through Python `with` blocks that outlast 2 s. Usage: VARIANT [--control]"""
import asyncio
import contextlib
import sys

import interlock.aio
from harness import Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 8


async def repeat_hold(client, own_name, peer_name, barrier):
    """A second hold_at_least waits in the client behind the first. The control omits the first."""
    async with client.begin_transaction() as transaction, client.acquire(own_name, "EX"):
        await barrier.wait()
        if not IS_CONTROL:
            first_call = asyncio.create_task(transaction.hold_at_least(peer_name, "PR"))
            first_call.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.sleep(0.1)
        await transaction.hold_at_least(peer_name, "PR")


async def mix_children(client, own_name, peer_name, barrier):
    """A sibling awaits an unrelated holder in the transaction, or in the control outside it."""
    async with client.begin_transaction() as transaction:
        await transaction.acquire(own_name, "EX")
        await barrier.wait()
        await asyncio.gather((client if IS_CONTROL else transaction).acquire("unrelated", "PR"),
                             transaction.acquire(peer_name, "EX"))


async def poll_in_child(client, own_name, peer_name, barrier):
    """Polls through asyncio.wait_for every 20 ms, or in the control every 250 ms."""
    async with client.acquire(own_name, "EX"):
        await barrier.wait()
        async with client.request_lock(peer_name, "EX") as lock:
            while True:
                with contextlib.suppress(TimeoutError):
                    return await asyncio.wait_for(lock.wait_for_grant(),
                                                  0.25 if IS_CONTROL else 0.02)


async def enter_in_child(client, own_name, peer_name, barrier):
    """Enters a block through asyncio.wait_for, or in the control directly."""
    async with client.begin_transaction() as transaction, contextlib.AsyncExitStack() as stack:
        entry = stack.enter_async_context(transaction.acquire(own_name, "EX"))
        await (entry if IS_CONTROL else asyncio.wait_for(entry, 60))
        await barrier.wait()
        await stack.enter_async_context(client.acquire(peer_name, "EX"))


async def measure_cycle(cluster):
    holder, *clients = [await interlock.aio.connect(cluster.directory / f"node-{index}.sock")
                        for index in range(3)]
    await holder.acquire("unrelated", "EX")
    barrier, run_side = asyncio.Barrier(2), globals()[sys.argv[1]]
    tasks = [asyncio.create_task(run_side(client, *names, barrier))
             for client, names in zip(clients, ("xy", "yx"))]
    done, _ = await asyncio.wait(tasks, timeout=TIMEOUT_S, return_when=asyncio.FIRST_EXCEPTION)
    victim_count = sum(isinstance(task.exception(), interlock.DeadlockError) for task in done)
    return victim_count != 1, f"{victim_count} victims, {len(done)} tasks done in {TIMEOUT_S} s"


def reproduce_fault():
    with Cluster(3) as cluster:
        return asyncio.run(measure_cycle(cluster))


run_reproduction(reproduce_fault)
