"""The blocking client: one connection to one node."""

import os
from typing import Self

from interlock.connection import Connection
from interlock.core import client_calls, lock_calls, page_calls, prepared_calls, query_calls
from interlock.core.client_calls import Location
from interlock.core.lock_calls import Request
from interlock.core.prepared_calls import PreparedTransaction
from interlock.core.protocol import NoticeState
from interlock.core.query_calls import LockDetails
from interlock.core.state import NO_OWNER
from interlock.interrupts import protect_entry
from interlock.key_range import KeyRange
from interlock.locks import BlockingNotice, Lock
from interlock.modes import Mode
from interlock.notices import AbortNotice, FencedNotice
from interlock.transaction import Transaction

Notice = BlockingNotice | AbortNotice | FencedNotice


class Client:
    """A connection to a node's socket. Closing it releases or, if persistent, orphans each lock.

    It has one transaction at a time. Thread-safe, so one thread can wait for a lock while another
    reacts to notices. It never reconnects by itself, because its locks end with its connection.
    """

    def __init__(self, socket_file: str | os.PathLike[str], *, name: str = "",
                 lockspace: str = client_calls.DEFAULT_LOCKSPACE) -> None:
        """`name` is the default label of the client's transactions.

        Raises CommandError if `lockspace` does not exist, and PermissionDeniedError if this
        process's user may not open it.
        """
        self._connection = Connection(socket_file, name, lockspace)

    @protect_entry
    def __enter__(self) -> Self:
        return self

    @protect_entry
    def __exit__(self, *_exception: object) -> None:
        self.close()

    @protect_entry
    def close(self) -> None:
        """Locks that are still held in PW or EX leave their value blocks invalid."""
        self._connection.close()

    def begin_transaction(self, *, join_id: str | None = None, victim_cost: int = 0) -> Transaction:
        """Begins a transaction, or takes part in the one whose `id` is join_id, on any node."""
        # On a paused node, the caller must reach its first request, which may have a timeout.
        call = client_calls.begin_transaction(join_id, victim_cost, self._connection.get_owner(),
                                              lock_calls.ANSWER_GRACE_PERIOD)
        return self._connection.create_handle(call, Transaction)

    def request_lock(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                     timeout: float | None = None, persistent: bool = False,
                     fail_if_retained: bool = False, owned: bool = True,
                     key_range: KeyRange | None = None) -> Lock:
        """Requests a lock outside any transaction, and returns at once."""
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, None, self._get_owner(owned),
                                       awaits_grant=False)
        return self._connection.create_handle(call, Lock._get_handle)

    def acquire(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                timeout: float | None = None, persistent: bool = False,
                fail_if_retained: bool = False, owned: bool = True,
                key_range: KeyRange | None = None) -> Lock:
        """Blocks until a lock outside any transaction is granted. `timeout` is in seconds.

        Deadlock detection takes the calling thread to keep the lock while it waits for another.
        Pass owned=False for a lock that another thread releases, such as a cached one.
        """
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, None, self._get_owner(owned),
                                       awaits_grant=True)
        return self._connection.create_handle(call, Lock._get_handle)

    def adopt_orphan(self, name: str | bytes, mode: Mode | str, *,
                     key_range: KeyRange | None = None) -> Lock:
        """Takes over an orphan, outside any transaction, or raises ConflictError."""
        call = lock_calls.request_lock(name, Request.create_adoption(mode, key_range), None,
                                       self._connection.get_owner(), awaits_grant=True)
        return self._connection.create_handle(call, Lock._get_handle)

    def list_orphans(self, name: str | bytes | None = None, *,
                     transaction_id: str | None = None,
                     is_prefix: bool = False) -> list[LockDetails]:
        call = query_calls.query_orphans("ORPHAN.LIST", name, transaction_id, is_prefix)
        return self._connection.run_call(call)

    def purge_orphans(self, name: str | bytes | None = None, *,
                      transaction_id: str | None = None,
                      is_prefix: bool = False) -> list[LockDetails]:
        """Releases the matching orphans, and returns them. Needs one of the two arguments."""
        call = query_calls.query_orphans("ORPHAN.PURGE", name, transaction_id, is_prefix)
        return self._connection.run_call(call)

    def list_prepared_transactions(self, prefix: str | bytes = "") -> list[PreparedTransaction]:
        """Returns those in the cluster whose global ID starts with `prefix`, by that ID."""
        return self._connection.run_call(prepared_calls.list_transactions(prefix))

    def list_prepared_locks(self, global_id: str | bytes) -> list[LockDetails]:
        return self._connection.run_call(prepared_calls.list_locks(global_id))

    def adopt_prepared_transaction(self, global_id: str | bytes) -> Transaction:
        """Takes over all its locks, or raises ConflictError. It stays prepared until end()."""
        call = prepared_calls.adopt_transaction(global_id, self._connection.get_owner())
        return self._connection.create_handle(call, Transaction)

    def end_prepared_transaction(self, global_id: str | bytes) -> bool:
        """Releases the locks of one that no session holds. Returns whether it existed."""
        return self._connection.run_call(prepared_calls.end_by_global_id(global_id))

    def query_resource(self, name: str | bytes) -> list[LockDetails]:
        """Returns the holders on all nodes, and then the waiters in queue order."""
        return self._connection.run_call(query_calls.query_resource(name))

    def is_lease_valid(self) -> bool:
        """Whether the client's locks are certainly still in force."""
        return self._connection.is_lease_valid()

    def wait_for_notice(self, timeout: float | None = None) -> Notice | None:
        """Returns the next notice, or None after `timeout` seconds.

        Raises ConnectionClosedError once the connection has ended and no notice is left.
        """
        return self._connection.create_handle(client_calls.wait_for_notice(timeout), _make_notice)

    def read_disk(self, offset: int, length: int) -> bytes:
        return self._connection.run_call(client_calls.run_query(bytes, "DISK.READ", offset, length))

    def write_disk(self, offset: int, data: bytes) -> None:
        """Returns once `data` is durable."""
        self._connection.run_call(client_calls.write_disk(offset, data))

    def allow_owner_writes(self) -> None:
        """Permits writes at 2**59 + offset, which can destroy the SQLite databases of the disk."""
        self._connection.run_call(client_calls.run_command("DISK.OWNER"))

    def get_disk_size(self) -> int:
        return self._connection.run_call(client_calls.run_query(int, "DISK.SIZE"))

    def locate(self, name: str | bytes) -> Location:
        return self._connection.run_call(client_calls.locate_resource(name))

    def confirm_page_written(self, name: str | bytes, version: int) -> None:
        """Tells all nodes that the disk durably has `version` of the page."""
        self._connection.run_call(page_calls.confirm_page_written(name, version))

    def list_unwritten_pages(self) -> dict[bytes, int]:
        """Returns the version of each page that was attached on this node and is not confirmed."""
        pages: dict[bytes, int] = {}
        while part := self._connection.run_call(
            page_calls.list_unwritten_pages(next(reversed(pages), b""))
        ):
            pages |= part
        return pages

    def get_commit_number(self) -> int:
        """Returns at least each number that was issued under an earlier, conflicting lock."""
        return self._connection.run_call(page_calls.get_commit_number())

    def issue_commit_number(self) -> int:
        """Returns a number above that of get_commit_number()."""
        return self._connection.run_call(page_calls.issue_commit_number())

    def get_info(self) -> dict[str, str]:
        """Returns the fields of INFO."""
        return self._connection.run_call(client_calls.get_info())

    def _get_owner(self, owned: bool) -> int:
        return self._connection.get_owner() if owned else NO_OWNER


def _make_notice(connection: Connection, notice: NoticeState | None) -> Notice | None:
    if isinstance(notice, tuple):
        return BlockingNotice(Lock._get_handle(connection, notice[0]), notice[1])
    return notice
