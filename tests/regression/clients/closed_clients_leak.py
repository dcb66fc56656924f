# case: CLIENT-49
"""A long-lived task that another task awaits retains every asyncio client that it has closed.

No fault. The worker opens one client per transaction. --control runs it in the main task.
"""
import asyncio
import gc
import sys
import time

import harness
import interlock.aio
from interlock.channel import Channel

CLIENT_COUNT = 4000


def get_resident_mib():
    with open("/proc/self/statm") as statm:
        return int(statm.read().split()[1]) / 256


async def run_worker(cluster):
    initial_mib, durations = get_resident_mib(), []
    for _ in range(CLIENT_COUNT):
        start_time = time.process_time()
        async with interlock.aio.connect(cluster.directory / "node-0.sock") as client:
            async with client.begin_transaction() as transaction:
                await transaction.acquire("seat/1", "EX")
        durations.append(time.process_time() - start_time)
    gc.collect()
    channel_count = sum(isinstance(value, Channel) for value in gc.get_objects())
    return channel_count > 10, (
        f"{channel_count} of {CLIENT_COUNT} closed clients retained, "
        f"{get_resident_mib() - initial_mib:.0f} MiB of growth, CPU time per transaction "
        f"{sum(durations[:200]) * 5:.2f} ms -> {sum(durations[-200:]) * 5:.2f} ms")


async def run_main(cluster):
    worker = run_worker(cluster)
    return await worker if "--control" in sys.argv else (await asyncio.gather(worker))[0]


def reproduce_fault():
    with harness.Cluster(1) as cluster:
        return asyncio.run(run_main(cluster))


harness.run_reproduction(reproduce_fault)
