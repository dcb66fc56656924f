"""Cycles through parents that poll a queued child. No fault.

Usage: VARIANT INTERVAL_S. With --control, the interval is 10 s.
"""
import asyncio
import contextlib
import sys
import time

import harness
import interlock.aio

VARIANT, INTERVAL_S = sys.argv[1], 10 if "--control" in sys.argv else float(sys.argv[2])
TIMEOUT_S, TRIAL_COUNT = 6, 6


async def poll_with_wait(client, name):
    task = asyncio.create_task(client.acquire(name, "EX"))
    while not task.done():
        await asyncio.wait([task], timeout=INTERVAL_S)
    await task


async def poll_with_shield(client, name):
    task = asyncio.create_task(client.acquire(name, "EX"))
    while True:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(asyncio.shield(task), INTERVAL_S)


async def measure_cycle(cluster, trial):
    clients = [await interlock.aio.connect(cluster.directory / f"node-{index}.sock")
               for index in (1, 2)]

    async def run_side(client, own_name, peer_name, delay_s):
        async with client.acquire(f"{own_name}{trial}", "EX"):
            await asyncio.sleep(delay_s)
            await globals()[VARIANT](client, f"{peer_name}{trial}")

    delays = [0.2, 0.307 + 0.007 * trial]
    tasks = list(map(asyncio.create_task, map(run_side, clients, "xy", "yx", delays)))
    await asyncio.sleep(delays[1])
    start_time = time.monotonic()
    done, _ = await asyncio.wait(tasks, timeout=TIMEOUT_S)
    victim_count = sum(isinstance(task.exception(), interlock.DeadlockError) for task in done)
    for task in tasks:
        task.cancel()
    return victim_count, round(time.monotonic() - start_time, 2)


async def run_trials(cluster):
    results = await asyncio.gather(*(measure_cycle(cluster, trial) for trial in range(TRIAL_COUNT)))
    return any(count != 1 or duration > 2 for count, duration in results), (
        f"victim counts and seconds: {results}")


def reproduce_fault():
    with harness.Cluster(3) as cluster:
        return asyncio.run(run_trials(cluster))


harness.run_reproduction(reproduce_fault)
