# case: CLIENT-3 @race
"""A retried Python convert(EX, timeout=...) succeeds on a grant that is being reverted.

One task's query waits for node 2, and so delays the connection's later commands. Another task's
conversion is ended by asyncio.timeout, is granted before its CANCEL runs, and is retried.
Trigger: node 2 is paused for 0.8 s. --control omits the pause.
LockTimeoutError from the retry is a correct outcome.
"""

import asyncio
import contextlib
import sys

from harness import Cluster, run_reproduction

import interlock
import interlock.aio

IS_CONTROL = "--control" in sys.argv
SEAT_NAME = "@0/seat/7"


async def run_clients(cluster):
    table_holder = cluster.connect(2)
    table_holder.acquire_lock("@0/table", "CW")
    async with interlock.aio.connect(
        cluster.directory / "node-0.sock"
    ) as writer, interlock.aio.connect(cluster.directory / "node-1.sock") as reader:
        reader_lock = await reader.acquire(SEAT_NAME, "PR")
        lock = await writer.acquire(SEAT_NAME, "PR")
        if not IS_CONTROL:
            cluster.pause_node(2)
            asyncio.get_running_loop().call_later(0.8, cluster.resume_node, 2)

        async def query_table():
            await asyncio.sleep(0.01)
            await writer.query_resource("@0/table")

        query_task = asyncio.create_task(query_table())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.03):
                await lock.convert("EX")
        await reader_lock.release()
        reader_lock = await reader.request_lock(SEAT_NAME, "PR")
        try:
            await lock.convert("EX", timeout=0.05)
        except interlock.LockTimeoutError:
            await query_task
            return False, "the retry raised LockTimeoutError"
        await query_task
        if not await reader_lock.wait_for_grant(timeout=2):
            return False, "the retry returned, and the reader waits"
        first_read = await reader.read_disk(0, 4)
        await writer.write_disk(0, b"sold")
        return (
            True,
            (
                f"the retry returned, the reader then got {await reader_lock.get_mode()}, and "
                f"read {first_read} and {await reader.read_disk(0, 4)} under that lock"
            ),
        )


def run_scenario():
    with Cluster(3) as cluster:
        has_fault, outcome = asyncio.run(run_clients(cluster))
    return has_fault, f"expected: convert(EX) raises, or excludes the reader; actual: {outcome}"


run_reproduction(run_scenario)
