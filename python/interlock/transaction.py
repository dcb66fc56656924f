"""A client's transaction."""

import threading
from typing import Any, Self

from interlock.errors import CommandError
from interlock.locks import Lock, LockTable, Mode, encode_request_options, end_scope
from interlock.resp import Argument


class Transaction:
    """A client's current transaction. Leaving its `with` block ends it. Thread-safe."""

    def __init__(self, table: LockTable, transaction_id: str) -> None:
        self.id = transaction_id
        self.has_ended = False
        self._table = table
        self._end_mutex = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        end_scope(self.end, error)

    def request_lock(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                     timeout: float | None = None) -> Lock:
        """Requests a new lock, and returns at once."""
        self._check_active()
        return self._table.request_lock(name, mode, encode_request_options(no_wait, timeout), True)

    def acquire(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                timeout: float | None = None) -> Lock:
        """Blocks until a new lock is granted. `timeout` is in seconds."""
        return self._table.await_grant(
            self.request_lock(name, mode, no_wait=no_wait, timeout=timeout))

    def hold_at_least(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                      timeout: float | None = None) -> tuple[Lock, Mode | None]:
        """Reuses or converts the transaction's lock on `name`, and returns it with its prior mode.

        While it waits, the calls of other threads on this client wait too.
        """
        def record_grant(reply: list[Any]) -> tuple[Lock, Mode | None]:
            lock = self._table.find_lock(reply[0]) or self._table.add_lock(reply[0], name, True)
            self._table.end_request(lock, Mode(reply[2].decode()), None)
            return lock, None if reply[1] is None else Mode(reply[1].decode())

        self._check_active()
        result: tuple[Lock, Mode | None] = self._table.connection.run_command(
            "LOCK.ATLEAST", name, mode, *encode_request_options(no_wait, timeout),
            handle_reply=record_grant)
        return result

    def set_label(self, label: str) -> None:
        """Sets the text that operators see."""
        self._run_command("TXN.LABEL", label)

    def set_victim_cost(self, cost: int) -> None:
        """Among otherwise equal candidates, the lowest cost is the deadlock victim."""
        self._run_command("TXN.COST", cost)

    def attach(self, lock: Lock) -> None:
        """Counts a lock from Client.acquire() as this transaction's in deadlock detection."""
        self._run_command("TXN.ATTACH", lock.id)

    def detach(self, lock: Lock) -> None:
        self._run_command("TXN.DETACH", lock.id)

    def end(self) -> None:
        """Cancels the pending requests, and releases the locks. Does nothing a second time."""
        with self._end_mutex:
            had_ended, self.has_ended = self.has_ended, True
        if not had_ended:
            self._table.connection.run_command(
                "TXN.END", handle_reply=lambda _: self._table.remove_transaction_locks())

    def _check_active(self) -> None:
        if self.has_ended:
            raise CommandError(f"transaction {self.id} has ended")

    def _run_command(self, *arguments: Argument) -> None:
        self._check_active()
        self._table.connection.run_command(*arguments)
