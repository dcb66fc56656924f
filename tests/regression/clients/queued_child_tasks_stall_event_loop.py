# case: CLIENT-24 @race
"""asyncio: 5,000 queued child tasks of a transaction's block stall the event loop for seconds.

No fault. GroupTable._adds_false_edges() scans every wait for each wait, at each update.
With --control, the outer block is a lock's, and not a transaction's.
"""

import asyncio
import sys
import time

import harness
import interlock.aio

TASK_COUNT = 5000
MAX_STALL_S = 0.75


async def run_scenario(cluster):
    client = await interlock.aio.connect(cluster.directory / "node-0.sock")
    other_client = await interlock.aio.connect(cluster.directory / "node-1.sock")
    table_lock = await other_client.acquire("table", "EX")

    async def measure_stall():
        await asyncio.sleep(1)
        max_stall_s, deadline = 0, time.monotonic() + 4
        while (start_time := time.monotonic()) < deadline:
            await asyncio.sleep(0.01)
            max_stall_s = max(max_stall_s, time.monotonic() - start_time)
        await table_lock.release()
        return max_stall_s

    async def read_table():
        async with client.acquire("table", "PR"):
            pass

    measurement = asyncio.create_task(measure_stall())
    async with (client.acquire("other", "EX") if "--control" in sys.argv
                else client.begin_transaction()):
        await asyncio.gather(*(read_table() for _ in range(TASK_COUNT)))
    stall_s = await measurement
    return stall_s > MAX_STALL_S, (
        f"longest stall of the loop: expected at most {MAX_STALL_S} s, actual {stall_s:.2f} s")


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_scenario(cluster))


harness.run_reproduction(reproduce_fault)
