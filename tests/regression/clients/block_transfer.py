# case: CLIENT-49 false_former_waiter
# case: CLIENT-49 false_pipeline
# case: CLIENT-53 await_entry_late
"""A block that outlasts its task passes to the wrong task. Usage: VARIANT [--control]. No fault."""
import asyncio
import contextlib
import sys

import harness
import interlock.aio

IS_CONTROL = "--control" in sys.argv


async def try_acquire(client, name):
    try:
        async with client.acquire(name, "EX", timeout=5):
            return "granted"
    except interlock.InterlockError as error:
        return type(error).__name__


async def false_former_waiter(client, peer):
    """The main task's wait for the entry expired long before; the owner awaits and exits it."""
    blocker = await peer.acquire("x", "EX")
    stack = contextlib.AsyncExitStack()
    entry = asyncio.create_task(stack.enter_async_context(client.acquire("x", "EX")))

    async def run_owner():
        async with stack:
            await entry
            await asyncio.sleep(1.5)

    await (asyncio.sleep(0.05) if IS_CONTROL else asyncio.wait([entry], timeout=0.05))
    owner = asyncio.create_task(run_owner())
    await asyncio.sleep(0.5)
    await blocker.release()
    await asyncio.sleep(0.2)
    outcome = await try_acquire(client, "x")
    await owner
    return outcome != "granted", f"expected granted, actual {outcome}"


async def false_pipeline(client, _peer):
    """A producer passes its block to a consumer and ends. In the control it keeps running."""
    jobs = asyncio.Queue()

    async def run_producer():
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(client.acquire("x", "EX"))
            jobs.put_nowait(stack.pop_all())
        await asyncio.sleep(2 if IS_CONTROL else 0)

    async def run_consumer():
        async with await jobs.get():
            await asyncio.sleep(1.5)

    async def run_reader():
        await asyncio.sleep(0.3)
        return await try_acquire(client, "x")

    *_, outcome = await asyncio.gather(run_producer(), run_consumer(), run_reader())
    return outcome != "granted", f"expected granted, actual {outcome}"


async def await_entry_late(*clients):
    """The parent awaits the entry in its transaction late, or in the control by wait_for()."""
    barrier = asyncio.Barrier(2)

    async def run_side(client, own_name, peer_name):
        async with client.begin_transaction() as transaction, contextlib.AsyncExitStack() as stack:
            entry = asyncio.create_task(
                stack.enter_async_context(transaction.acquire(own_name, "EX")))
            await (asyncio.wait_for(entry, 30) if IS_CONTROL else asyncio.sleep(0))
            await entry
            await barrier.wait()
            return await try_acquire(client, peer_name)

    outcomes = await asyncio.gather(*map(run_side, clients, "xy", "yx"))
    return sorted(outcomes) != ["DeadlockError", "granted"], f"expected one victim: {outcomes}"


async def run_variant(cluster):
    clients = [await interlock.aio.connect(cluster.directory / f"node-{index}.sock")
               for index in range(2)]
    return await globals()[sys.argv[1]](*clients)


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_variant(cluster))


harness.run_reproduction(reproduce_fault)
