"""The asyncio client, against real nodes."""

import asyncio
import contextlib
import functools
import itertools

import pytest

import interlock
from interlock import Mode, aio
from support.waiting import TIMEOUT


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        asyncio.run(asyncio.wait_for(test(**fixtures), TIMEOUT))

    return run_test


@contextlib.asynccontextmanager
async def connect_pair(cluster):
    async with (aio.connect(cluster.get_socket_file(0), name="test") as first,
                aio.connect(cluster.get_socket_file(1)) as second):
        yield first, second


@run_in_event_loop
async def test_locks_values_notices_and_disk(cluster, name):
    async with connect_pair(cluster) as (first, second):
        async with first.acquire(name, "EX") as lock:
            data = bytes(range(256)) * 8192
            await first.write_disk(1 << 20, data)
            await lock.set_value(b"version 2")
            with pytest.raises(interlock.LockTimeoutError):
                await second.acquire(name, "PR", timeout=0.01)
            waiter = await second.request_lock(name, "PR")
            assert await waiter.wait_until_queued() and not await waiter.wait_for_grant(0)
            assert await first.wait_for_notice() == aio.BlockingNotice(lock, Mode.PR)
            assert await lock.get_mode() is Mode.EX
        assert await waiter.wait_for_grant() and await waiter.get_value() == b"version 2"
        assert await second.read_disk(1 << 20, len(data)) == data
        assert await lock.get_mode() is None and await first.wait_for_notice(0) is None
        pending = asyncio.create_task(first.acquire(name, "EX"))
        await second.wait_for_notice()
        await first.close()
        with pytest.raises(interlock.ConnectionClosedError):
            await pending


@pytest.mark.parametrize("kind", ["lock", "transaction", "conversion"])
@run_in_event_loop
async def test_cancellation_in_any_loop_iteration_leaks_nothing(cluster, name, kind):
    async def use_lock():
        if kind == "conversion":
            await kept.convert("EX")
        elif kind == "transaction":
            async with client.begin_transaction() as transaction:
                await transaction.hold_at_least(name, "EX")
        else:
            async with client.acquire(name, "EX") as lock:
                await lock.get_value()

    observer = cluster.connect(0)
    async with connect_pair(cluster) as (client, other):
        kept = await client.acquire(name, "NL")
        for iteration_count in itertools.count():
            task = asyncio.create_task(use_lock())
            for _ in range(iteration_count):
                await asyncio.sleep(0)
                observer.run_command("LOCATE", name)  # Lets the node answer before the next one.
            while task.cancel():
                await asyncio.sleep(0)
            if not task.cancelled():
                break
            await (await other.acquire(name, "EX")).release()
            await client.get_disk_size()
            assert await kept.get_mode() is Mode.NL and observer.can_lock(name)
        assert task.result() is None and iteration_count > 2


@run_in_event_loop
async def test_tasks_that_nest_in_opposite_orders_have_one_victim(cluster, name):
    async def nest_locks(index):
        async with client.acquire(f"{name}/{index}", "EX"):
            await barrier.wait()
            async with client.acquire(f"{name}/{1 - index}", "EX"):
                pass

    barrier = asyncio.Barrier(2)
    async with aio.connect(cluster.get_socket_file(0)) as client:
        results = await asyncio.gather(*map(nest_locks, range(2)), return_exceptions=True)
    assert set(map(type, results)) == {type(None), interlock.DeadlockError}


@run_in_event_loop
async def test_concurrent_holds_of_one_name_share_a_lock(cluster, name):
    async with (aio.connect(cluster.get_socket_file(0)) as client,
                client.begin_transaction() as transaction):
        holds = await asyncio.gather(*(transaction.hold_at_least(name, mode)
                                       for mode in ("PR", "CW", "EX")))
        assert holds == [(holds[0][0], mode) for mode in (None, Mode.PR, Mode.PW)]


@run_in_event_loop
async def test_timeout_expires_while_the_node_is_paused(cluster, name):
    async with aio.connect(cluster.get_socket_file(0)) as client:
        cluster.pause_node(0)
        try:
            with pytest.raises(interlock.LockTimeoutError):
                await client.acquire(name, "EX", timeout=0.1)
        finally:
            cluster.resume_node(0)
        await client.acquire(name, "EX", no_wait=True)
