"""Uses the package `interlock` of either release. Usage: python_probe.py SOCKET_FILE PREFIX."""

import asyncio
import sys

import interlock
import interlock.aio
from interlock import Mode


def probe_locks(client, other_client, name):
    with client.begin_transaction() as transaction:
        transaction.set_label("holder")
        lock = transaction.acquire(name, Mode.PR)
        lock.convert(Mode.EX)
        try:
            other_client.acquire(name, Mode.PR, no_wait=True)
        except interlock.ConflictError:
            waiting_lock = other_client.request_lock(name, Mode.PR)
        assert client.query_resource(name)[0].label == "holder"
        client.write_disk(8, b"probe")
    waiting_lock.wait_for_grant(30)
    assert other_client.read_disk(8, 5) == b"probe"
    waiting_lock.release()


def probe_prepared_transaction(client, other_client, global_id):
    transaction = client.begin_transaction()
    transaction.acquire(f"{global_id}/prepared", Mode.EX)
    transaction.prepare(global_id)
    transaction.end(orphan=True)
    assert len(other_client.list_prepared_locks(global_id)) == 1
    other_client.adopt_prepared_transaction(global_id).end()


async def probe_asyncio(socket_file, name):
    async with interlock.aio.connect(socket_file) as client:
        async with client.begin_transaction() as transaction:
            await transaction.acquire(name, Mode.EX)


def main(socket_file, prefix):
    with interlock.Client(socket_file) as client, interlock.Client(socket_file) as other_client:
        probe_locks(client, other_client, f"{prefix}/row")
        probe_prepared_transaction(client, other_client, prefix)
    asyncio.run(probe_asyncio(socket_file, f"{prefix}/row"))


if __name__ == "__main__":
    main(*sys.argv[1:])
