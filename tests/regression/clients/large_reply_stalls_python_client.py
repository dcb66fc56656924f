# case: CLIENT-18 @race
"""A large LOCK.QUERY reply takes quadratic time, and defeats Python's time bounds.

Trigger: query_resource() on a table with 20,000 CW holders. No fault is injected.
--control queries a table with one holder, on the same cluster.
"""

import asyncio
import contextlib
import sys
import time

from harness import Cluster, encode_command, run_reproduction, start_thread

import interlock
import interlock.aio

QUERIED_NAME = "table/cold" if "--control" in sys.argv else "table/hot"
HOLDER_COUNT = 20_000
MAX_DURATION_S = 2.5


async def measure_asyncio_timeout(socket_path):
    async with interlock.aio.connect(socket_path) as client:
        start_time = time.monotonic()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1):
                await client.query_resource(QUERIED_NAME)
        return time.monotonic() - start_time


def measure_lock_timeout(socket_path):
    """Return the longest acquire(timeout=0.1) while another thread runs the query."""
    durations = []
    with interlock.Client(socket_path) as client:
        query_thread = start_thread(client.query_resource, QUERIED_NAME)
        while query_thread.is_alive() or not durations:
            start_time = time.monotonic()
            with contextlib.suppress(interlock.LockTimeoutError):
                client.acquire("table/cold", "EX", timeout=0.1)
            durations.append(time.monotonic() - start_time)
    return max(durations)


def run_scenario():
    with Cluster(2) as cluster:
        holder = cluster.connect(1)
        holder.acquire_lock("table/cold", "CW")
        holder.socket.sendall(encode_command("LOCK", "table/hot", "CW") * HOLDER_COUNT)
        assert all(isinstance(holder.read_reply(), int) for _ in range(HOLDER_COUNT))
        socket_path = cluster.directory / "node-0.sock"
        asyncio_duration = asyncio.run(measure_asyncio_timeout(socket_path))
        lock_duration = measure_lock_timeout(socket_path)
    return (
        max(asyncio_duration, lock_duration) > MAX_DURATION_S,
        (
            "expected: asyncio.timeout(1) ends the query within 1 s, and acquire(timeout=0.1) ends "
            f"within 0.6 s; actual: {asyncio_duration:.1f} s and {lock_duration:.1f} s"
        ),
    )


run_reproduction(run_scenario)
