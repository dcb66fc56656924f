"""Deadlocks through the owners of locks in the Python clients."""

import asyncio
import concurrent.futures
import contextlib
import gc
import threading
import time

import pytest

import interlock
from interlock import aio
from support.waiting import TIMEOUT


@contextlib.contextmanager
def hold_lock(client, name, kind):
    if kind == "transaction":
        with client.begin_transaction() as transaction:
            yield transaction.hold_at_least(name, "EX", timeout=10)
    elif kind == "conversion":
        with client.acquire(name, "NL") as lock:
            yield lock.convert("EX", timeout=10)
    elif kind == "no_block":
        lock = client.acquire(name, "EX", timeout=10)
        try:
            yield
        finally:
            lock.release()
    elif kind == "polling":
        with client.request_lock(name, "EX", timeout=10) as lock:
            while not lock.wait_for_grant(0):
                time.sleep(0.001)
            yield
    else:
        with client.acquire(name, "EX", timeout=10):
            yield


@pytest.mark.parametrize("outer_kind, inner_kind, client_count", [
    ("lock", "lock", 2), ("lock", "lock", 1), ("lock", "conversion", 2),
    ("lock", "transaction", 2), ("transaction", "lock", 2), ("no_block", "no_block", 1),
    ("no_block", "transaction", 2), ("polling", "polling", 2)])
def test_opposite_nesting_has_one_victim(cluster, name, outer_kind, inner_kind, client_count):
    def is_victim(index):
        client = clients[index % client_count]
        with contextlib.suppress(interlock.DeadlockError):
            with hold_lock(client, f"{name}/{index}", outer_kind):
                barrier.wait(TIMEOUT)
                with hold_lock(client, f"{name}/{1 - index}", inner_kind):
                    return False
        return True

    barrier = threading.Barrier(2)
    with concurrent.futures.ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(interlock.Client(cluster.get_socket_file(node_id)))
                   for node_id in range(client_count)]
        assert sorted(executor.map(is_victim, range(2))) == [False, True]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_lock_that_another_thread_releases_closes_no_cycle(cluster, name, is_in_block):
    """The worker never owns the lock, or the main thread takes it over by its block."""
    with (concurrent.futures.ThreadPoolExecutor(1) as executor,
          interlock.Client(cluster.get_socket_file(0)) as client):
        lock = executor.submit(client.acquire, name, "EX", owned=is_in_block).result()
        with lock if is_in_block else contextlib.nullcontext():
            waiter = executor.submit(client.acquire, name, "EX")
            assert not concurrent.futures.wait([waiter], timeout=0.3).done
        lock.release()
        assert waiter.result(TIMEOUT).mode == "EX"


@pytest.mark.parametrize("is_owned", [False, True])
def test_request_closes_a_cycle_once_it_is_awaited(cluster, name, is_owned):
    rival = cluster.connect(1, protocol=3)
    rival.run_command("TXN.COST", 1)
    rival.acquire_lock(f"{name}/inner", "EX")
    with (interlock.Client(cluster.get_socket_file(0)) as client,
          client.acquire(f"{name}/outer", "EX")):
        pending = client.request_lock(f"{name}/inner", "EX", owned=is_owned)
        assert rival.read_push()[0] == "blocking"
        rival.queue_lock(f"{name}/outer", "EX")
        time.sleep(0.3)
        assert pending.wait_until_queued()
        if is_owned:
            pytest.raises(interlock.DeadlockError, pending.wait_for_grant, TIMEOUT)
        else:
            assert not pending.wait_for_grant(0.3)


def test_requested_lock_joins_its_owner_at_its_grant(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        assert not client.request_lock(name, "EX").wait_until_queued()
        pytest.raises(interlock.DeadlockError, client.acquire, name, "EX", timeout=10)


def test_block_takes_over_a_transaction_that_another_thread_began(cluster, name):
    with (concurrent.futures.ThreadPoolExecutor(1) as executor,
          interlock.Client(cluster.get_socket_file(0)) as client):
        executor.submit(client.acquire, f"{name}/worker", "EX").result()
        client.acquire(f"{name}/main", "EX")
        with executor.submit(client.begin_transaction).result() as transaction:
            with pytest.raises(interlock.LockTimeoutError):
                transaction.acquire(f"{name}/worker", "EX", timeout=0.2)
            with pytest.raises(interlock.DeadlockError):
                transaction.acquire(f"{name}/main", "EX", timeout=10)


@pytest.mark.bug("CLIENT-55")
@pytest.mark.parametrize("prior_mode, mode", [("CW", "PR"), ("PR", "CW")])
def test_conversion_between_cw_and_pr_closes_no_false_cycle(cluster, name, prior_mode, mode):
    """The reader's request is compatible with the conversion's target, but not with PW."""
    blocker, reader = cluster.connect(1), cluster.connect(2, protocol=3)
    blocker.acquire_lock(name, prior_mode)
    reader.acquire_lock(f"{name}/row", "EX")
    with (interlock.Client(cluster.get_socket_file(0)) as client,
          client.begin_transaction() as transaction):
        table = transaction.acquire(name, prior_mode)
        table.request_conversion(mode)
        row = transaction.request_lock(f"{name}/row", "EX")
        assert table.wait_until_queued() and row.wait_until_queued()
        table_id = reader.acquire_lock(name, mode, "ASYNC")
        assert reader.read_outcome() == ("queued", table_id, mode)
        assert not table.wait_for_grant(0.3)
        blocker.run_command("UNLOCKALL")
        assert table.wait_for_grant() and table.mode == mode
        assert reader.read_outcome() == ("granted", table_id, mode)
        reader.run_command("UNLOCKALL")
        assert row.wait_for_grant()


async def await_in_task_group(coroutine):
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(coroutine)
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def await_after_delay(coroutine):
    task = asyncio.create_task(coroutine)
    await asyncio.sleep(0.2)
    await task


async def await_with_wait(coroutine):
    [task], _ = await asyncio.wait([asyncio.create_task(coroutine)])
    task.result()


@pytest.mark.parametrize("is_transactional", [False, True])
@pytest.mark.parametrize("await_child", [
    await_in_task_group, await_after_delay, await_with_wait, asyncio.shield,
    lambda coroutine: next(iter(asyncio.as_completed([coroutine]))),
    lambda coroutine: asyncio.wait_for(asyncio.gather(coroutine), TIMEOUT)])
def test_deadlock_through_an_awaited_task_has_a_victim(cluster, name, await_child,
                                                       is_transactional):
    """The task is given the transaction. An earlier sibling waits too, and is on no cycle."""
    async def run_test():
        async with (asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client,
                    client.begin_transaction() as transaction,
                    (transaction if is_transactional else client).acquire(name, "EX")):
            rival.queue_lock(name, "EX")
            with pytest.raises(interlock.DeadlockError):
                await asyncio.gather(client.acquire(f"{name}/busy", "EX"),
                                     run_child(transaction.acquire(f"{name}/row", "EX")))

    async def run_child(coroutine):
        await await_child(coroutine)

    rival = cluster.connect(1, protocol=3)
    cluster.connect(1).acquire_lock(f"{name}/busy", "EX")
    rival.run_command("TXN.COST", 1)
    rival.acquire_lock(f"{name}/row", "EX")
    asyncio.run(run_test())


@pytest.mark.parametrize("was_awaited", [False, True])
def test_task_that_is_not_awaited_closes_no_cycle(cluster, name, was_awaited):
    async def run_test():
        async with asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client:
            async with client.acquire(name, "EX"):
                task = asyncio.create_task(client.acquire(f"{name}/row", "EX"))
                if was_awaited:
                    await asyncio.wait([task], timeout=0.3)
                    await asyncio.sleep(0.3)
                lock_id = rival.acquire_lock(name, "EX", "ASYNC")
                assert rival.read_outcome() == ("queued", lock_id, "EX")
                await asyncio.sleep(0.5)
            assert rival.read_outcome() == ("granted", lock_id, "EX")
            rival.run_command("UNLOCKALL")
            await task

    rival = cluster.connect(1, protocol=3)
    rival.acquire_lock(f"{name}/row", "EX")
    asyncio.run(run_test())


def test_sibling_tasks_wait_for_each_other_without_a_victim(cluster, name):
    async def update_row(client):
        async with client.acquire(f"{name}/row", "EX"), client.acquire(f"{name}/busy", "EX"):
            pass

    async def run_test():
        async with (asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client,
                    client.begin_transaction(), client.acquire(name, "EX")):
            asyncio.get_running_loop().call_later(1.5, holder.run_command, "UNLOCKALL")
            await asyncio.gather(*(update_row(client) for _ in range(3)))

    holder = cluster.connect(1)
    holder.acquire_lock(f"{name}/busy", "EX")
    asyncio.run(run_test())


def test_deadlock_through_a_joined_part_and_a_child_task_has_a_victim(cluster, name):
    async def run_test():
        async with (asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client,
                    client.begin_transaction() as transaction):
            part.run_command("TXN.JOIN", transaction.id)
            part.acquire_lock(name, "EX")
            rival.queue_lock(name, "EX")
            with pytest.raises(interlock.DeadlockError):
                await asyncio.gather(transaction.acquire(f"{name}/row", "EX"))

    part, rival = cluster.connect(1), cluster.connect(1, protocol=3)
    rival.run_command("TXN.COST", 1)
    rival.acquire_lock(f"{name}/row", "EX")
    asyncio.run(run_test())


def test_many_blocks_around_many_children_have_one_victim_per_cycle(cluster, name):
    """Each child is on its own cycle with the rival, which has the higher victim cost."""
    async def run_test():
        async with (asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client,
                    client.begin_transaction() as transaction):
            for index in range(400):
                await client.acquire(f"{name}/{index}", "EX")
            asyncio.get_running_loop().call_later(0.5, rival.queue_lock, f"{name}/7", "EX")
            return await asyncio.gather(*(transaction.acquire(name, "PR") for _ in range(400)),
                                        return_exceptions=True)

    rival = cluster.connect(1, protocol=3)
    rival.run_command("TXN.COST", 1)
    rival.acquire_lock(name, "EX")
    assert {type(result) for result in asyncio.run(run_test())} == {interlock.DeadlockError}


def test_queued_task_adds_few_objects_to_a_garbage_collection(cluster, name):
    def count_objects():
        gc.collect()
        return len(gc.get_objects())

    async def run_test():
        async with asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client:
            lock = await client.acquire(name, "EX")
            initial_count = count_objects()
            tasks = [asyncio.create_task(client.acquire(name, "PR")) for _ in range(200)]
            while len(await client.query_resource(name)) <= len(tasks):
                await asyncio.sleep(0.01)
            added_count = count_objects() - initial_count
            await asyncio.gather(lock.release(), *tasks)
            return added_count / len(tasks)

    assert asyncio.run(run_test()) < 45
