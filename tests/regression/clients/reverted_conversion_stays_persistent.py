# case: CLIENT-28 @race
"""A Python conversion with persistent=True that is cancelled or times out leaves an orphan.

A plain PR lock is converted to EX with persistent=True. The task is cancelled (no fault), or the
node is paused beyond the timeout. The client reverts the mode, and then closes. The lock was never
reported as persistent, so no orphan may remain. This is API-17 in the Python client.

--control omits persistent=True.
"""

import asyncio
import sys
import time

import harness
import interlock.aio

IS_PERSISTENT = "--control" not in sys.argv


async def cancel_conversion(_cluster, lock):
    task = asyncio.create_task(lock.convert("EX", persistent=IS_PERSISTENT))
    await asyncio.sleep(0)
    time.sleep(0.1)  # Other work of the event loop.
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


async def expire_conversion(cluster, lock):
    cluster.pause_node(0)
    try:
        await lock.convert("EX", persistent=IS_PERSISTENT, timeout=0.1)
        raise AssertionError("the paused node granted the conversion")
    except interlock.LockTimeoutError:
        cluster.resume_node(0)
        time.sleep(0.2)  # Other work of the event loop.


async def run_case(cluster, fail_conversion):
    name = fail_conversion.__name__
    async with interlock.aio.connect(str(cluster.directory / "node-0.sock")) as client:
        lock = await client.acquire(name, "PR")
        await fail_conversion(cluster, lock)
        assert await lock.get_mode() == "PR"
    reply = cluster.connect(1).execute("LOCK", name, "EX", "TIMEOUT", 1500)
    return "granted" if isinstance(reply, int) else reply.get_code()


def check_orphans():
    with harness.Cluster(2) as cluster:
        results = [asyncio.run(run_case(cluster, fail_conversion))
                   for fail_conversion in (cancel_conversion, expire_conversion)]
        orphan_count = len(cluster.connect(1).execute("ORPHAN.LIST"))
        return results != ["granted"] * 2, (
            f"expected: EX is granted after close(); actual: {results}, {orphan_count} orphans")


harness.run_reproduction(check_orphans)
