"""A lock of the blocking client."""

from dataclasses import dataclass
from typing import Self

from interlock.connection import Connection
from interlock.core import client_calls, lock_calls, page_calls
from interlock.core.lock_calls import Request
from interlock.handles import LockHandle
from interlock.interrupts import protect_entry
from interlock.modes import Mode


class Lock(LockHandle[Connection]):
    """A lock that is held or requested. Thread-safe.

    Entering its `with` block makes the caller its owner, unless it is a transaction's. Leaving the
    block releases it.
    """

    @protect_entry
    def __enter__(self) -> Self:
        try:
            self._claim_ownership()
            return self
        except BaseException as error:
            self.__exit__(None, error, None)
            raise

    @protect_entry
    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        has_failed = error is not None
        self._connection.run_release(
            lambda: lock_calls.release_lock(self._state, has_failed, is_block_exit=True),
            has_failed)

    @property
    def mode(self) -> Mode | None:
        """The held mode, or None unless the lock is held and the node's lease is valid."""
        self._finish_exchange()
        return self._state.get_held_mode() if self._connection.is_lease_valid() else None

    def wait_for_grant(self, timeout: float | None = None) -> bool:
        """Returns True once the latest request is granted, or raises its error.

        Returns False if it is still pending after `timeout` seconds, and does not cancel it.
        """
        is_granted = self._connection.run_call(
            lock_calls.wait_for_grant(self._state, timeout))
        if is_granted:
            self._finish_exchange()
        return is_granted

    def wait_until_queued(self) -> bool:
        """Returns True once the request has a queue position, and False if it has ended."""
        return self._connection.run_call(lock_calls.wait_until_queued(self._state))

    def request_conversion(self, mode: Mode | str, *, no_wait: bool = False,
                           timeout: float | None = None, persistent: bool = False,
                           fail_if_retained: bool = False) -> None:
        """Starts a conversion, and returns at once."""
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained)
        self._finish_exchange()
        self._connection.run_call(
            lock_calls.request_conversion(self._state, request, awaits_grant=False))

    def convert(self, mode: Mode | str, *, no_wait: bool = False,
                timeout: float | None = None, persistent: bool = False,
                fail_if_retained: bool = False) -> None:
        """Blocks until the conversion is granted. After a failure the lock keeps its mode.

        The exception is UnacknowledgedError, which ends a conversion to a lower mode.
        """
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained)
        self._finish_exchange()
        self._connection.run_call(lock_calls.request_conversion(
            self._state, request, awaits_grant=True))
        self._finish_exchange()

    def cancel(self) -> bool:
        """Returns whether a request was pending. It then ends with CancelledError."""
        return self._connection.run_call(client_calls.run_query(bool, "CANCEL", self.id))

    @protect_entry
    def release(self, *, orphan: bool = False) -> None:
        """Also cancels the pending request. Does nothing if the lock is already gone.

        With `orphan`, a persistent lock stays in force as an orphan.
        """
        self._connection.run_release(
            lambda: lock_calls.release_lock(self._state, orphan=orphan), False)

    def get_fencing_token(self) -> int:
        """Needs PW or EX. A later lock or up-conversion on the resource gets a higher token."""
        return self._connection.run_call(client_calls.run_query(int, "LOCK.TOKEN", self.id))

    def get_value(self) -> bytes | None:
        """Returns the value block, or None if it is invalid."""
        return self._connection.run_call(lock_calls.get_value(self._state))

    def set_value(self, value: bytes) -> None:
        """Needs PW or EX. The value is written when the lock is released or converted down."""
        self._connection.restore_globals()
        self._connection.run_finalizer_call(lock_calls.set_value(self._state, value))

    def get_page(self) -> page_calls.Page:
        """Needs a mode above CR."""
        return self._connection.run_call(page_calls.get_page(self._state))

    def set_page(self, data: bytes, version: int, *, is_on_disk: bool = False) -> None:
        """Needs PW or EX. The page passes on when the lock is released or converted down."""
        self._connection.run_call(page_calls.set_page(self._state, data, version, is_on_disk))

    def _finish_exchange(self) -> None:
        if call := lock_calls.finish_exchange(self._state):
            self._connection.run_finalizer_call(call)


@dataclass(frozen=True)
class BlockingNotice:
    """`lock` blocks another request, for `blocked_mode`."""

    lock: Lock
    blocked_mode: Mode
