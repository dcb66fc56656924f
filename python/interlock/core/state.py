"""What a client knows of its locks and its transaction."""

from __future__ import annotations

import functools
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from interlock.core.resp import encode_argument
from interlock.errors import CommandError, InterlockError
from interlock.key_range import KeyRange, encode_range
from interlock.modes import Mode, intersect_modes, is_exchange

# The calls that wait for a change of some state, as keys in arrival order.
Waiters = dict[Any, None]

NO_OWNER = 0


class BlockState:
    """A lock or transaction, either of which can be the subject of a `with` block."""

    initial_write_count = 0  # Protocol.write_count when it began.
    # The thread or task whose other locks it joins in deadlock detection. See owner_calls.py.
    owner = NO_OWNER


@dataclass(eq=False)
class Delivery:
    """The hand-over of a call's outcome. Until it is complete, the call can still be reverted."""

    thread_id: int | None = None  # Of a blocking caller.
    # The caller sets is_complete and then reads is_awaited. The Protocol does the reverse.
    is_complete: bool = False
    is_awaited: bool = False
    waiters: Waiters = field(default_factory=dict)


def make_resource_key(name: str | bytes, key_range: KeyRange | None) -> bytes:
    if key_range is None:
        return encode_argument(name)
    return b"".join(map(encode_argument, (name, *encode_range(key_range))))


@dataclass(eq=False)
class ResourceState:
    """The locks of one transaction on one name and range, which hold_at_least() may reuse."""

    locks: set[LockState] = field(default_factory=set)
    # The commands that may concern one of them, and whose replies have yet to say which.
    unanswered_count: int = 0
    waiters: Waiters = field(default_factory=dict)


@dataclass(eq=False)
class TransactionState(BlockState):
    id: str = ""
    has_ended: bool = False
    is_beginning: bool = True
    begin_error: Exception | None = None
    begin_waiters: Waiters = field(default_factory=dict)
    resources: dict[bytes, ResourceState] = field(default_factory=dict)  # By name and range.
    latest_savepoint: int = 0
    rollback_savepoints: list[int] = field(default_factory=list)  # Of the rollbacks in progress.
    # Includes each adoption that can still be reverted. None stands for a lock without a reply.
    adoptions: dict[Delivery, LockState | None] = field(default_factory=dict)
    is_reverting_adoptions: bool = False  # Later commands then wait among begin_waiters.
    # Unless it is 0, the transaction may be prepared, and the exit of its block leaves it so.
    unrefused_prepare_count: int = 0
    is_prepared: bool = False  # The node has confirmed it.
    adopted_locks: list[LockState] = field(default_factory=list)  # Of a prepared transaction.
    is_left_prepared: bool = False  # The exit of its block has not released its locks.

    def check_explicit_end(self, orphan: bool) -> None:
        if self.is_left_prepared and not orphan:
            raise CommandError("the exit of its block has left the transaction prepared; "
                               "end it with end_prepared_transaction()")

    def has_undelivered_adoption(self) -> bool:
        return not all(delivery.is_complete for delivery in self.adoptions)

    def get_resource(self, name: str | bytes, key_range: KeyRange | None) -> ResourceState:
        key = make_resource_key(name, key_range)
        return self.resources.get(key) or self.resources.setdefault(key, ResourceState())

    def discard_unused_resource(self, name: str | bytes, key_range: KeyRange | None) -> None:
        key = make_resource_key(name, key_range)
        resource = self.resources.get(key)
        if resource and not resource.locks and resource.unanswered_count == 0:
            del self.resources[key]


@dataclass(eq=False)
class RequestState:
    delivery: Delivery
    prior_mode: Mode | None = None  # Both modes are None for a new lock.
    target_mode: Mode | None = None
    is_down_conversion: bool = False
    # The granted mode of a conversion between CW and PR, while the node keeps the prior one too.
    exchange_mode: Mode | None = None
    is_pending: bool = True
    is_queued: bool = False
    is_reused: bool = False  # A later request may rely on its grant.
    error: InterlockError | None = None


@dataclass(eq=False)
class Conversion:
    """A conversion from its call until the node has accepted or refused it."""

    mode: Mode
    lowers_mode: bool = False
    cannot_fail: bool = False  # It is a down-conversion that the node has no reason to refuse.


@dataclass(eq=False)
class LockState(BlockState):
    """Invariant: the node holds at least get_held_mode(), now and until a later call lowers it."""

    id: int
    name: str | bytes
    transaction: TransactionState | None
    request: RequestState  # The latest one that the node has accepted.
    mode: Mode | None = None  # As of the node's latest message, apart from exchange_mode.
    key_range: KeyRange | None = None
    conversions: list[Conversion] = field(default_factory=list)  # In call order.
    # By the latest savepoint at the time: the lowest mode to which a rollback can return it.
    rollback_modes: dict[int, Mode | None] = field(default_factory=dict)
    is_release_sent: bool = False
    sent_owner: int = NO_OWNER  # The owner that the node knows.
    waiters: Waiters = field(default_factory=dict)
    # Returns the application's object for this lock, if it still exists.
    find_handle: Callable[[], Any] = lambda: None

    def __post_init__(self) -> None:
        self._follows_prepare = self.transaction is not None and self.transaction.is_prepared

    def may_be_prepared(self) -> bool:
        return (self.transaction is not None and self.transaction.unrefused_prepare_count != 0
                and not self._follows_prepare)

    def get_held_mode(self) -> Mode | None:
        """Any thread may call it: `mode` is read last, and changes before a limit is removed."""
        target_modes = [conversion.mode for conversion in self.conversions[:]]
        request = self.request
        if request.is_pending and request.target_mode:
            target_modes.append(request.target_mode)
        limits: list[Mode | None] = [mode for mode in target_modes
                                     if not is_exchange(self.mode, mode)]
        if self.transaction is not None:
            if self.transaction.has_ended:
                return None
            for target in self.transaction.rollback_savepoints[:]:
                limits += [mode for savepoint, mode in self.rollback_modes.copy().items()
                           if savepoint >= target]
        if not request.delivery.is_complete:
            limits.append(request.prior_mode)
        mode = functools.reduce(intersect_modes, limits, self.mode)
        if request is not self.request:
            return self.get_held_mode()
        return None if self.is_release_sent else mode

    def get_unreported_mode(self) -> Mode | None:
        """Returns exchange_mode while the lock is held."""
        return self.mode and self.request.exchange_mode

    def accept_exchange(self) -> bool:
        """Gives up the prior mode, if the node keeps one. LOCK.CONFIRM must then follow."""
        mode = self.get_unreported_mode()
        if mode is not None:
            self.mode, self.request.exchange_mode = mode, None
        return mode is not None

    def end_request(self, mode: Mode | None, error: InterlockError | None) -> None:
        if mode is not None and is_exchange(self.mode, mode):
            mode, self.request.exchange_mode = self.mode, mode
        self.mode, self.request.is_pending, self.request.error = mode, False, error
