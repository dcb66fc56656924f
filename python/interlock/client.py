"""The client: one connection to one node."""

import os
import threading
from collections import OrderedDict
from dataclasses import dataclass
from typing import Self

from interlock.connection import Connection
from interlock.errors import CommandError, FencedError, InterlockError
from interlock.locks import Lock, LockTable, Mode, encode_request_options
from interlock.notices import AbortNotice, BlockingNotice, FencedNotice, Notice
from interlock.resp import Push
from interlock.transaction import Transaction

# The node closes a connection that declares a longer argument.
MAX_TRANSFER_SIZE = 16 << 20


@dataclass(frozen=True)
class Location:
    directory: int
    master: int | None


class Client:
    """A connection to a node's socket. Closing it releases every lock.

    It has one transaction at a time. Thread-safe, so one thread can wait for a lock while another
    reacts to notices. It never reconnects by itself, because its locks end with its connection.
    """

    def __init__(self, socket_file: str | os.PathLike[str], *, name: str = "") -> None:
        """`name` is the default label of the client's transactions."""
        self._table = LockTable(self._remove_notices)
        self._transaction: Transaction | None = None
        self._transaction_mutex = threading.Lock()
        # Unread notices in arrival order. The keys bound them to one per held lock and mode.
        self._notices: OrderedDict[object, Notice] = OrderedDict()
        self._close_error: InterlockError | None = None
        self._connection = Connection(socket_file, self._handle_push, self._handle_close)
        self._table.connection = self._connection
        try:
            self._connection.run_command("HELLO", 3, "SETNAME", name)
            self._connection.run_command("DISK.UNGUARDED")
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Locks that are still held in PW or EX leave their value blocks invalid."""
        self._connection.close()

    def begin_transaction(self, *, join_id: str | None = None) -> Transaction:
        """Begins a transaction, or takes part in the one whose `id` is join_id, on any node."""
        with self._transaction_mutex:
            if self._transaction is not None and not self._transaction.has_ended:
                raise CommandError(f"transaction {self._transaction.id} has not ended")
            if join_id is not None:
                self._connection.run_command("TXN.JOIN", join_id)
            transaction_id = self._connection.run_command("TXN.ID").decode()
            self._transaction = Transaction(self._table, transaction_id)
            return self._transaction

    def request_lock(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                     timeout: float | None = None) -> Lock:
        """Requests a lock outside any transaction, and returns at once."""
        return self._table.request_lock(name, mode, encode_request_options(no_wait, timeout), False)

    def acquire(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                timeout: float | None = None) -> Lock:
        """Blocks until a lock outside any transaction is granted. `timeout` is in seconds."""
        return self._table.await_grant(
            self.request_lock(name, mode, no_wait=no_wait, timeout=timeout))

    def wait_for_notice(self, timeout: float | None = None) -> Notice | None:
        """Returns the next notice, or None after `timeout` seconds.

        Raises ConnectionClosedError once the connection has ended and no notice is left.
        """
        notice: Notice | None = self._connection.wait_until(self._take_notice, timeout)
        return notice

    def read_disk(self, offset: int, length: int) -> bytes:
        data: bytes = self._connection.run_command("DISK.READ", offset, length)
        return data

    def write_disk(self, offset: int, data: bytes) -> None:
        """Returns once `data` is durable."""
        if len(data) > MAX_TRANSFER_SIZE:
            raise CommandError(f"data has {len(data)} bytes; the limit is {MAX_TRANSFER_SIZE}")
        self._connection.run_command("DISK.WRITE", offset, data)

    def get_disk_size(self) -> int:
        return int(self._connection.run_command("DISK.SIZE"))

    def locate(self, name: str | bytes) -> Location:
        directory, master = self._connection.run_command("LOCATE", name)
        return Location(directory, None if master < 0 else master)

    def get_info(self) -> dict[str, str]:
        """Returns the fields of INFO."""
        lines = self._connection.run_command("INFO").decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def _handle_push(self, push: Push) -> None:
        match push.name:
            case b"queued" | b"granted" | b"failed":
                self._table.handle_request_push(push)
            case b"blocking":
                if lock := self._table.find_lock(push.arguments[0]):
                    mode = Mode(push.arguments[1].decode())
                    self._notices[lock.id, mode] = BlockingNotice(lock, mode)
            case b"abort":
                self._notices["abort"] = AbortNotice(push.arguments[0].decode())
            case b"fenced":
                self._table.lose_locks(FencedError("the node lost its membership"))
                self._notices["fenced"] = FencedNotice()

    def _take_notice(self) -> Notice | None:
        if self._notices:
            return self._notices.popitem(last=False)[1]
        if self._close_error is not None:
            raise self._close_error
        return None

    def _remove_notices(self, lock: Lock) -> None:
        if self._notices:
            for mode in Mode:
                self._notices.pop((lock.id, mode), None)

    def _handle_close(self, error: InterlockError) -> None:
        self._close_error = error
        self._table.lose_locks(error)
