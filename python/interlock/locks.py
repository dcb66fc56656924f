"""Locks. Every request is sent with ASYNC, so a wait never blocks the socket."""

from __future__ import annotations

import contextlib
import enum
import math
from collections.abc import Callable
from typing import Self

from interlock.connection import Connection
from interlock.errors import (
    CancelledError,
    CommandError,
    ConnectionClosedError,
    FencedError,
    InterlockError,
    create_error,
)
from interlock.resp import Argument, Push


class Mode(enum.StrEnum):
    """Mode("sx") is Mode.CW: both spellings are accepted, in any letter case."""

    NL = "NL"
    CR = "CR"
    CW = "CW"
    PR = "PR"
    PW = "PW"
    EX = "EX"

    @classmethod
    def _missing_(cls, value: object) -> Mode | None:
        names = {"N": "NL", "SS": "CR", "SX": "CW", "S": "PR", "SSX": "PW", "X": "EX"}
        name = str(value).upper()
        return cls.__members__.get(names.get(name, name))


def encode_request_options(no_wait: bool, timeout: float | None) -> list[Argument]:
    options: list[Argument] = ["NOWAIT"] if no_wait else []
    if timeout is not None:
        if not 0 <= timeout < math.inf:
            raise ValueError(f"timeout must be a finite, non-negative number, got {timeout}")
        options += ["TIMEOUT", math.ceil(timeout * 1000)]
    return options


def end_scope(end: Callable[[], object], error: BaseException | None) -> None:
    """Calls end() at the exit of a `with` block. A loss of the locks never hides `error`."""
    with contextlib.suppress(*(() if error is None else (FencedError, ConnectionClosedError))):
        end()


class Lock:
    """A lock that is held or requested. Leaving its `with` block releases it.

    Thread-safe.
    """

    def __init__(self, table: LockTable, lock_id: int, name: str | bytes) -> None:
        self.id = lock_id
        self.name = name
        self._mode: Mode | None = None
        self._table = table
        self._is_pending = True
        self._is_queued = False
        self._error: InterlockError | None = None

    def __repr__(self) -> str:
        return f"Lock(id={self.id}, name={self.name!r}, mode={self._mode})"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        end_scope(self.release, error)

    @property
    def mode(self) -> Mode | None:
        """The held mode, or None while the lock is not held."""
        self._table.connection.dispatch_input()
        return self._mode

    def wait_for_grant(self, timeout: float | None = None) -> bool:
        """Returns True once the latest request is granted, or raises its error.

        Returns False if it is still pending after `timeout` seconds, and does not cancel it.
        """
        if not self._is_pending:
            self._table.connection.dispatch_input()  # It may report the loss of the lock.
        return bool(self._table.connection.wait_until(self._check_grant, timeout))

    def wait_until_queued(self) -> bool:
        """Returns True once the request has a queue position, and False if it has ended."""
        self._table.connection.dispatch_input()
        self._table.connection.wait_until(lambda: self._is_queued or not self._is_pending)
        return self._is_pending

    def request_conversion(self, mode: Mode | str, *, no_wait: bool = False,
                           timeout: float | None = None) -> None:
        """Starts a conversion, and returns at once."""
        self._table.connection.run_command(
            "CONVERT", self.id, mode, "ASYNC", *encode_request_options(no_wait, timeout),
            handle_reply=lambda _: self._table.begin_request(self))

    def convert(self, mode: Mode | str, *, no_wait: bool = False,
                timeout: float | None = None) -> None:
        """Blocks until the conversion is granted. After a failure the lock keeps its mode."""
        self.request_conversion(mode, no_wait=no_wait, timeout=timeout)
        self._table.await_grant(self)

    def cancel(self) -> bool:
        """Returns whether a request was pending. It then ends with CancelledError."""
        return bool(self._table.connection.run_command("CANCEL", self.id))

    def release(self) -> None:
        """Also cancels the pending request. Does nothing if the lock is already gone."""
        if self._table.find_lock(self.id) is None:
            return
        # The node refuses the ID if the request has just failed, or another thread released it.
        with contextlib.suppress(CommandError):
            self._table.connection.run_command(
                "UNLOCK", self.id, handle_reply=lambda _: self._table.remove_lock(self))

    def get_value(self) -> bytes | None:
        """Returns the value block, or None if it is invalid."""
        value: bytes | None = self._table.connection.run_command("VALUE.GET", self.id)
        return value

    def set_value(self, value: bytes) -> None:
        """Needs PW or EX. The value is written when the lock is released or converted down."""
        self._table.connection.run_command("VALUE.SET", self.id, value)

    def _check_grant(self) -> bool:
        if self._error is not None:
            raise self._error
        return not self._is_pending


class LockTable:
    """One connection's locks. Only the connection's handlers change them."""

    connection: Connection

    def __init__(self, handle_removal: Callable[[Lock], None]) -> None:
        self._handle_removal = handle_removal
        self._locks: dict[int, Lock] = {}
        self._transaction_locks: set[Lock] = set()

    def find_lock(self, lock_id: int) -> Lock | None:
        return self._locks.get(lock_id)

    def request_lock(self, name: str | bytes, mode: Mode | str, options: list[Argument],
                     is_transactional: bool) -> Lock:
        lock: Lock = self.connection.run_command(
            "LOCK", name, mode, "ASYNC", *options, *([] if is_transactional else ["NOTXN"]),
            handle_reply=lambda lock_id: self.add_lock(lock_id, name, is_transactional))
        return lock

    def await_grant(self, lock: Lock) -> Lock:
        """Waits for the outcome. An interruption, such as KeyboardInterrupt, withdraws it."""
        was_held = lock._mode is not None
        try:
            self.connection.wait_until(lock._check_grant)
        except InterlockError:
            raise
        except BaseException as error:
            end_scope(lock.cancel if was_held else lock.release, error)
            raise
        return lock

    def add_lock(self, lock_id: int, name: str | bytes, is_transactional: bool) -> Lock:
        lock = self._locks[lock_id] = Lock(self, lock_id, name)
        if is_transactional:
            self._transaction_locks.add(lock)
        return lock

    def begin_request(self, lock: Lock) -> None:
        lock._is_pending, lock._is_queued, lock._error = True, False, None

    def end_request(self, lock: Lock, mode: Mode | None, error: InterlockError | None) -> None:
        lock._mode, lock._is_pending, lock._error = mode, False, error
        if mode is None:
            self._locks.pop(lock.id, None)
            self._transaction_locks.discard(lock)
            self._handle_removal(lock)

    def remove_lock(self, lock: Lock) -> None:
        self.end_request(lock, None, lock._error or CancelledError(f"lock {lock.id} was released"))

    def remove_transaction_locks(self) -> None:
        for lock in list(self._transaction_locks):
            self.remove_lock(lock)

    def lose_locks(self, error: InterlockError) -> None:
        """Keeps the entries, so that a later release() reports the loss."""
        for lock in self._locks.values():
            lock._mode, lock._is_pending, lock._error = None, False, error

    def handle_request_push(self, push: Push) -> None:
        lock, argument = self._locks[push.arguments[0]], push.arguments[1].decode()
        if push.name == b"queued":
            lock._is_queued = True
        elif push.name == b"granted":
            self.end_request(lock, Mode(argument), None)
        else:
            error = create_error(argument, f"the request for {lock.name!r} ended with {argument}")
            self.end_request(lock, lock._mode, error)
