"""The revert of a Python call that is cancelled after its grant, and releases in finalizers."""

import asyncio
import subprocess
import sys
import time

import pytest

from interlock import Mode, aio
from support.cluster import REPOSITORY
from support.resp import get_error_code
from support.waiting import TIMEOUT


async def start_unread_call(coroutine):
    """Returns the task of `coroutine`, whose grant is in the socket."""
    task = asyncio.ensure_future(coroutine)
    await asyncio.sleep(0)
    time.sleep(0.1)
    return task


async def cancel_task(task):
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


def run_in_transaction(cluster, run_test):
    async def connect_and_run():
        async with (asyncio.timeout(TIMEOUT), aio.connect(cluster.get_socket_file(0)) as client,
                    client.begin_transaction() as transaction):
            await run_test(client, transaction)

    asyncio.run(connect_and_run())


@pytest.mark.parametrize("is_adopted_before_savepoint", [False, True])
def test_rollback_keeps_the_orphan_of_a_cancelled_adoption(cluster, name,
                                                           is_adopted_before_savepoint):
    async def run_test(client, transaction):
        await (await client.acquire(name, "EX", persistent=True)).release(orphan=True)
        if is_adopted_before_savepoint:
            await transaction.adopt_orphan(name, "EX")
        savepoint = await transaction.create_savepoint()
        await (await client.acquire(f"{name}/2", "EX", persistent=True)).release(orphan=True)
        await transaction.acquire(f"{name}/3", "EX", persistent=True)
        task = await start_unread_call(transaction.adopt_orphan(f"{name}/2", "EX"))
        task.cancel()
        await transaction.roll_back_to(savepoint)
        await cancel_task(task)
        orphans = await client.purge_orphans(name, is_prefix=True)
        assert len(orphans) == (1 if is_adopted_before_savepoint else 2)
        assert f"{name}/2".encode() in [orphan.name for orphan in orphans]
        assert len(await client.query_resource(name)) == is_adopted_before_savepoint

    run_in_transaction(cluster, run_test)


@pytest.mark.parametrize("mode", [Mode.PW, Mode.EX])
@pytest.mark.parametrize("is_hold", [False, True])
@pytest.mark.parametrize("was_persistent", [False, True])
def test_cancelled_conversion_changes_neither_rollback_nor_persistence(cluster, name, mode, is_hold,
                                                                       was_persistent):
    async def run_test(client, transaction):
        lock = await transaction.acquire(name, "CR", persistent=was_persistent)
        savepoint = await transaction.create_savepoint()
        await transaction.hold_at_least(name, "PW")
        await cancel_task(await start_unread_call(
            transaction.hold_at_least(name, mode, persistent=True) if is_hold
            else lock.convert(mode, persistent=True)))
        [details] = await client.query_resource(name)
        assert (details.held_mode, details.is_persistent) == ("PW", was_persistent)
        assert await lock.get_mode() == "PW"
        await transaction.roll_back_to(savepoint)
        assert (await client.query_resource(name))[0].held_mode == await lock.get_mode() == "CR"

    run_in_transaction(cluster, run_test)


def test_revert_after_a_rollback_ends_the_persistence(cluster, name):
    client = cluster.connect(0, protocol=3)
    lock_id = client.acquire_lock(name, "CR")
    savepoint = client.run_command("TXN.SAVEPOINT")
    client.run_command("LOCK.ATLEAST", name, "PW")
    assert get_error_code(client.run_command("LOCK.REVERT", lock_id)) == "ERR"
    client.run_command("LOCK.ATLEAST", name, "EX", "PERSISTENT", "ASYNC")
    assert client.read_outcome() == ("granted", lock_id, "EX")
    assert client.run_command("TXN.ROLLBACK", savepoint) == [[lock_id, b"CR"]]
    assert client.run_command("LOCK.REVERT", lock_id) == "OK"
    assert get_error_code(client.run_command("LOCK.REVERT", lock_id)) == "ERR"
    assert cluster.connect(1).can_lock(name, "PW")
    assert client.run_command("TXN.END", "ORPHAN") == 1
    assert client.run_command("ORPHAN.LIST", "NAME", name) == []


FINALIZER_SOURCE = """
import gc, sys, threading, interlock

class Booking:
    def __init__(self):
        self.transaction = transaction
        self.lock = transaction.acquire(sys.argv[2], "EX", persistent=True)
        self.client = client

    def __del__(self):
        self.lock.set_value(b"final")
        self.transaction.end()
        if calls_close:
            self.client.close()

gc.disable()
calls_close = sys.argv[3] == "True"
client = interlock.Client(sys.argv[1])
transaction = client.begin_transaction()
thread = client._connection._thread
booking = Booking()
booking.owner = booking
del client, transaction
"""
FINALIZER_ENDINGS = {
    "exit": "",
    "cycle": "del booking; gc.collect(); thread._thread.join()",
    "client_thread": "del booking; thread.post_task(lambda _: gc.collect()); thread._thread.join()"}


@pytest.mark.parametrize("calls_close", [False, True])
@pytest.mark.parametrize("ending", FINALIZER_ENDINGS)
def test_finalizer_ends_its_transaction(cluster, name, ending, calls_close):
    observer = cluster.connect(1)
    observer.keep_value(name)
    result = subprocess.run(
        [sys.executable, "-c", FINALIZER_SOURCE + FINALIZER_ENDINGS[ending],
         cluster.get_socket_file(0), name, str(calls_close)],
        cwd=REPOSITORY / "python", capture_output=True, timeout=TIMEOUT)
    assert (result.returncode, result.stderr) == (0, b"")
    assert observer.run_command("ORPHAN.PURGE", "NAME", name) == []
    assert observer.run_command("VALUE.GET", observer.acquire_lock(name, "PR")) == b"final"
