"""The asyncio client: one connection to one node."""

import asyncio
import os
from typing import Self

from interlock.aio.connection import Connection
from interlock.aio.context import allow_async_with
from interlock.aio.locks import BlockingNotice, Lock
from interlock.aio.transaction import Transaction
from interlock.channel import Channel
from interlock.core import client_calls, lock_calls, page_calls, prepared_calls, query_calls
from interlock.core.client_calls import Location
from interlock.core.lock_calls import Request
from interlock.core.prepared_calls import PreparedTransaction
from interlock.core.query_calls import LockDetails
from interlock.core.state import NO_OWNER
from interlock.key_range import KeyRange
from interlock.modes import Mode
from interlock.notices import AbortNotice, FencedNotice

Notice = BlockingNotice | AbortNotice | FencedNotice


class Client:
    """As interlock.Client, with coroutines. connect() creates it. One loop's tasks may share it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._connection.close()

    @allow_async_with
    async def begin_transaction(self, *, join_id: str | None = None,
                                victim_cost: int = 0) -> Transaction:
        call = client_calls.begin_transaction(join_id, victim_cost, self._connection.get_owner())
        return Transaction(self._connection, await self._connection.run_call(call))

    @allow_async_with
    async def request_lock(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                           timeout: float | None = None, persistent: bool = False,
                           fail_if_retained: bool = False, owned: bool = True,
                           key_range: KeyRange | None = None) -> Lock:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, None, self._get_owner(owned),
                                       awaits_grant=False)
        return Lock._get_handle(self._connection, await self._connection.run_call(call))

    @allow_async_with
    async def acquire(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                      timeout: float | None = None, persistent: bool = False,
                      fail_if_retained: bool = False, owned: bool = True,
                      key_range: KeyRange | None = None) -> Lock:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, None, self._get_owner(owned),
                                       awaits_grant=True)
        lock = await self._connection.run_call(call)
        return Lock._get_handle(self._connection, lock)

    @allow_async_with
    async def adopt_orphan(self, name: str | bytes, mode: Mode | str, *,
                           key_range: KeyRange | None = None) -> Lock:
        call = lock_calls.request_lock(name, Request.create_adoption(mode, key_range), None,
                                       self._connection.get_owner(), awaits_grant=True)
        return Lock._get_handle(self._connection, await self._connection.run_call(call))

    async def list_orphans(self, name: str | bytes | None = None, *,
                           transaction_id: str | None = None,
                           is_prefix: bool = False) -> list[LockDetails]:
        call = query_calls.query_orphans("ORPHAN.LIST", name, transaction_id, is_prefix)
        return await self._connection.run_call(call)

    async def purge_orphans(self, name: str | bytes | None = None, *,
                            transaction_id: str | None = None,
                            is_prefix: bool = False) -> list[LockDetails]:
        call = query_calls.query_orphans("ORPHAN.PURGE", name, transaction_id, is_prefix)
        return await self._connection.run_call(call)

    async def list_prepared_transactions(self, prefix: str | bytes = ""
                                         ) -> list[PreparedTransaction]:
        return await self._connection.run_call(prepared_calls.list_transactions(prefix))

    async def list_prepared_locks(self, global_id: str | bytes) -> list[LockDetails]:
        return await self._connection.run_call(prepared_calls.list_locks(global_id))

    @allow_async_with
    async def adopt_prepared_transaction(self, global_id: str | bytes) -> Transaction:
        call = prepared_calls.adopt_transaction(global_id, self._connection.get_owner())
        return Transaction(self._connection, await self._connection.run_call(call))

    async def end_prepared_transaction(self, global_id: str | bytes) -> bool:
        return await self._connection.run_call(prepared_calls.end_by_global_id(global_id))

    async def query_resource(self, name: str | bytes) -> list[LockDetails]:
        return await self._connection.run_call(query_calls.query_resource(name))

    async def is_lease_valid(self) -> bool:
        return await self._connection.is_lease_valid()

    async def wait_for_notice(self, timeout: float | None = None) -> Notice | None:
        notice = await self._connection.run_call(client_calls.wait_for_notice(timeout))
        if isinstance(notice, tuple):
            return BlockingNotice(Lock._get_handle(self._connection, notice[0]), notice[1])
        return notice

    async def read_disk(self, offset: int, length: int) -> bytes:
        return await self._connection.run_call(
            client_calls.run_query(bytes, "DISK.READ", offset, length))

    async def write_disk(self, offset: int, data: bytes) -> None:
        await self._connection.run_call(client_calls.write_disk(offset, data))

    async def allow_owner_writes(self) -> None:
        await self._connection.run_call(client_calls.run_command("DISK.OWNER"))

    async def get_disk_size(self) -> int:
        return await self._connection.run_call(client_calls.run_query(int, "DISK.SIZE"))

    async def locate(self, name: str | bytes) -> Location:
        return await self._connection.run_call(client_calls.locate_resource(name))

    async def confirm_page_written(self, name: str | bytes, version: int) -> None:
        """Tells all nodes that the disk durably has `version` of the page."""
        await self._connection.run_call(page_calls.confirm_page_written(name, version))

    async def list_unwritten_pages(self) -> dict[bytes, int]:
        """Returns the version of each page that was attached on this node and is not confirmed."""
        pages: dict[bytes, int] = {}
        while part := await self._connection.run_call(
            page_calls.list_unwritten_pages(next(reversed(pages), b""))
        ):
            pages |= part
        return pages

    async def get_commit_number(self) -> int:
        """Returns at least each number that was issued under an earlier, conflicting lock."""
        return await self._connection.run_call(page_calls.get_commit_number())

    async def issue_commit_number(self) -> int:
        """Returns a number above that of get_commit_number()."""
        return await self._connection.run_call(page_calls.issue_commit_number())

    async def get_info(self) -> dict[str, str]:
        return await self._connection.run_call(client_calls.get_info())

    def _get_owner(self, owned: bool) -> int:
        return self._connection.get_owner() if owned else NO_OWNER


@allow_async_with
async def connect(socket_file: str | os.PathLike[str], *, name: str = "",
                  lockspace: str = client_calls.DEFAULT_LOCKSPACE) -> Client:
    """The arguments are those of interlock.Client."""
    # A non-blocking connect() to a Unix socket cannot wait for space in the listener's backlog.
    connection = Connection(await asyncio.to_thread(Channel, socket_file))
    try:
        await connection.run_call(client_calls.open_session(name, lockspace))
    except BaseException:
        connection.close()
        raise
    return Client(connection)
