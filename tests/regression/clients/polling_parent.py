# case: CLIENT-44 poll_with_wait 0.01 @race
# case: CLIENT-51 poll_in_child 0.02 70 @race
"""Cycles through parents that poll a queued child, which is given the transaction. No fault.

Usage: VARIANT INTERVAL_S [UNRELATED_WAIT_COUNT]. With --control, the interval is 10 s.
"""
import asyncio
import contextlib
import sys
import time

import harness
import interlock.aio

ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
VARIANT, INTERVAL_S = ARGUMENTS[0], 10 if "--control" in sys.argv else float(ARGUMENTS[1])
WAIT_COUNT = int(ARGUMENTS[2]) if len(ARGUMENTS) > 2 else 0
TIMEOUT_S, TRIAL_COUNT = 6, 6


async def poll_with_wait(transaction, name):
    task = asyncio.create_task(transaction.acquire(name, "EX"))
    while not task.done():
        await asyncio.wait([task], timeout=INTERVAL_S)
    await task


async def poll_many(transaction, name):
    """One of 70 queued children is on the cycle."""
    task, *others = [asyncio.create_task(transaction.acquire(child_name, "PR"))
                     for child_name in [name] + ["unrelated"] * 69]
    while not task.done():
        await asyncio.wait([task, *others], timeout=INTERVAL_S, return_when=asyncio.FIRST_EXCEPTION)
    await task


async def poll_with_shield(transaction, name):
    task = asyncio.create_task(transaction.acquire(name, "EX"))
    while True:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(asyncio.shield(task), INTERVAL_S)


async def poll_in_child(transaction, name):
    async with transaction.request_lock(name, "EX") as lock:
        while True:
            with contextlib.suppress(TimeoutError):
                return await asyncio.wait_for(lock.wait_for_grant(), INTERVAL_S)


async def measure_cycle(cluster, trial):
    clients = [await interlock.aio.connect(cluster.directory / f"node-{index}.sock")
               for index in (1, 2)]
    unrelated = [asyncio.create_task(client.acquire("unrelated", "PR"))
                 for client in clients * WAIT_COUNT]

    async def run_side(client, own_name, peer_name, delay_s):
        async with (client.begin_transaction() as transaction,
                    transaction.acquire(f"{own_name}{trial}", "EX")):
            await asyncio.sleep(delay_s)
            await globals()[VARIANT](transaction, f"{peer_name}{trial}")

    delays = [0.2, 0.307 + 0.007 * trial]
    tasks = list(map(asyncio.create_task, map(run_side, clients, "xy", "yx", delays)))
    await asyncio.sleep(delays[1])
    start_time = time.monotonic()
    done, _ = await asyncio.wait(tasks, timeout=TIMEOUT_S)
    victim_count = sum(isinstance(task.exception(), interlock.DeadlockError) for task in done)
    for task in unrelated + tasks:
        task.cancel()
    return victim_count, round(time.monotonic() - start_time, 2)


async def run_trials(cluster):
    holder = cluster.connect(0)
    holder.acquire_lock("unrelated", "EX")
    results = await asyncio.gather(*(measure_cycle(cluster, trial) for trial in range(TRIAL_COUNT)))
    return any(count != 1 or duration > 2 for count, duration in results), (
        f"victim counts and seconds: {results}")


def reproduce_fault():
    with harness.Cluster(3) as cluster:
        return asyncio.run(run_trials(cluster))


harness.run_reproduction(reproduce_fault)
