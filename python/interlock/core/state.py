"""What a client knows of its locks and its transaction."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from interlock.errors import InterlockError
from interlock.modes import Mode

# The calls that wait for a change of some state, as keys in arrival order.
Waiters = dict[Any, None]


class ScopeMember:
    """A lock or transaction that a `with` block can own."""

    _scope: Scope | None = None
    initial_write_count = 0  # Protocol.write_count when it began.

    def enter_scope(self, scope: Scope) -> None:
        self.leave_scope()
        self._scope = scope
        scope.add(self)

    def leave_scope(self) -> None:
        if self._scope is not None:
            self._scope.discard(self)


# What the open `with` blocks of one thread or task own. It keeps them while it waits for a grant.
Scope = set[ScopeMember]


@dataclass(eq=False)
class TransactionState(ScopeMember):
    id: str = ""
    has_ended: bool = False
    locks: set[LockState] = field(default_factory=set)
    # By encoded name: the lock of the latest hold_at_least().
    latest_holds: dict[bytes, LockState] = field(default_factory=dict)


@dataclass
class RequestState:
    is_pending: bool = True
    is_queued: bool = False
    error: InterlockError | None = None


@dataclass(eq=False)
class LockState(ScopeMember):
    id: int
    name: str | bytes
    transaction: TransactionState | None
    mode: Mode | None = None
    request: RequestState = field(default_factory=RequestState)  # The latest one.
    is_release_sent: bool = False
    waiters: Waiters = field(default_factory=dict)
    # Returns the application's object for this lock, if it still exists.
    find_handle: Callable[[], Any] = lambda: None

    def get_held_mode(self) -> Mode | None:
        has_ended = self.transaction is not None and self.transaction.has_ended
        return None if self.is_release_sent or has_ended else self.mode

    def end_request(self, mode: Mode | None, error: InterlockError | None) -> None:
        self.mode, self.request.is_pending, self.request.error = mode, False, error
