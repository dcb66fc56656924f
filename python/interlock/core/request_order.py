"""The order of the requests for one lock, and their reverts.

Invariant: a request is unsettled until its caller has received the outcome, or it has been
reverted. No other request for that lock is sent meanwhile, so none depends on a revertible grant.
"""

import contextlib
import copy
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from interlock.core.call import Call, Result, Steps
from interlock.core.protocol import Protocol
from interlock.core.resp import Argument
from interlock.core.state import (
    Conversion,
    LockState,
    RequestState,
    ResourceState,
    TransactionState,
    Waiters,
    make_resource_key,
)
from interlock.errors import CommandError, ConflictError, FencedError
from interlock.key_range import KeyRange
from interlock.modes import Mode, intersect_modes, is_at_least


def await_request_end(protocol: Protocol, lock: LockState) -> Steps[None]:
    request = lock.request
    while request.is_pending:
        protocol.send_lock_owner(lock)
        yield lock.waiters


def await_grant(protocol: Protocol, lock: LockState) -> Steps[None]:
    request = lock.request
    yield from await_request_end(protocol, lock)
    if request.error is not None:
        raise copy.copy(request.error)


def confirm_exchange(protocol: Protocol, lock: LockState) -> None:
    """Precedes a further request for `lock`, which starts from the new mode."""
    if lock.accept_exchange():
        protocol.send_command(("LOCK.CONFIRM", lock.id))


def send_request(protocol: Protocol, transaction: TransactionState | None, name: str | bytes,
                 key_range: KeyRange | None, command: tuple[Argument, ...],
                 record_reply: Callable[[Any], Result]) -> Steps[Result]:
    """Sends a command whose reply names its lock, and returns record_reply(reply)."""
    if transaction is None:
        return record_reply((yield command))
    resource = transaction.get_resource(name, key_range)
    resource.unanswered_count += 1
    try:
        return record_reply((yield command))
    finally:
        resource.unanswered_count -= 1
        transaction.discard_unused_resource(name, key_range)
        protocol.wake_waiters(resource.waiters)


def wait_to_hold(protocol: Protocol, call: Call[Any], transaction: TransactionState,
                 name: str | bytes, key_range: KeyRange | None,
                 no_wait: bool) -> Steps[set[LockState]]:
    """Waits until each request of `transaction` for `name` is settled, and returns its locks.

    Raises for a queued one that no call awaits, since the caller may be the one to cancel it.
    """
    def find_obstacle() -> LockState | Waiters | None:
        resource = _find_resource(transaction, name, key_range)
        if resource.unanswered_count != 0:
            return resource.waiters
        for lock in resource.locks:
            if lock.request.is_pending and lock.request.is_queued:
                if lock.request.delivery.is_complete:
                    raise CommandError(f"lock {lock.id} already has a pending request")
                if no_wait:
                    raise ConflictError(f"an earlier request for {name!r} is queued")
            if lock.request.is_pending:
                return lock
            if lock.conversions:
                return lock.waiters
            delivery = lock.request.delivery
            delivery.is_awaited = True
            # A signal handler cannot wait for the call that it has suspended.
            is_suspended = delivery.thread_id is not None and (
                delivery.thread_id == call.delivery.thread_id)
            if _can_change_outcome(lock.request) and not is_suspended:
                return delivery.waiters
        return protocol.find_revert_waiters()

    while (obstacle := find_obstacle()) is not None:
        if isinstance(obstacle, LockState):
            yield from await_request_end(protocol, obstacle)
        else:
            yield obstacle
    return _find_resource(transaction, name, key_range).locks


def can_lower_mode(lock: LockState, mode: Mode) -> bool:
    """Whether `mode` is below the held one, and only down-conversions are in progress."""
    return (_is_above(lock.get_held_mode(), mode)
            and all(conversion.cannot_fail for conversion in lock.conversions)
            and not _can_change_outcome(lock.request)
            and _find_resource(lock.transaction, lock.name, lock.key_range).unanswered_count == 0)


def wait_to_convert(protocol: Protocol, lock: LockState, conversion: Conversion) -> Steps[None]:
    """Waits only for what ends without another lock's release. Raises for any other request."""
    while True:
        yield from protocol.wait_for_reverts()
        resource = _find_resource(lock.transaction, lock.name, lock.key_range)
        if resource.unanswered_count != 0:
            yield resource.waiters
        elif _can_change_outcome(lock.request):
            raise CommandError(f"lock {lock.id} already has a pending request")
        elif lock.conversions[0] is not conversion or lock.request.is_pending:
            yield lock.waiters
        else:
            lock.request.is_reused = True
            confirm_exchange(protocol, lock)
            return


def begin_request(protocol: Protocol, lock: LockState, call: Call[Any], mode: Mode) -> None:
    """Records that the node has accepted a conversion of `lock` to `mode`.

    An accepted conversion to a lower mode has taken effect, whatever its options and its outcome.
    """
    is_down_conversion = _is_above(lock.mode, mode)
    lock.request = RequestState(call.delivery, lock.mode, mode, is_down_conversion)
    if is_down_conversion:
        lock.mode = mode
    else:
        call.undo = prepare_undo(lock, _restore_mode)


@dataclass
class _Undo:
    lock: LockState
    request: RequestState
    make_call: Callable[[LockState], Call[None]]

    def __call__(self) -> Call[None] | None:
        return None if self.request.is_reused else self.make_call(self.lock)


def prepare_undo(lock: LockState, make_undo_call: Callable[[LockState], Call[None]]) -> _Undo:
    """The result reverts the lock's latest request, unless another call relies on its grant.

    Only a signal handler can reuse a grant and then interrupt its call.
    """
    return _Undo(lock, lock.request, make_undo_call)


def _is_above(mode: Mode | None, other: Mode) -> bool:
    return mode is not None and mode != other and is_at_least(mode, other)


def _find_resource(transaction: TransactionState | None, name: str | bytes,
                   key_range: KeyRange | None) -> ResourceState:
    resources = {} if transaction is None else transaction.resources
    return resources.get(make_resource_key(name, key_range)) or ResourceState()


def _can_change_outcome(request: RequestState) -> bool:
    return not request.is_down_conversion and (
        request.is_pending or (request.error is None and not request.delivery.is_complete))


def _restore_mode(lock: LockState) -> Call[None]:
    request = lock.request

    def lower_mode() -> None:
        lock.mode = intersect_modes(lock.mode, request.prior_mode)  # A rollback may lower it too.

    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        with contextlib.suppress(FencedError):  # A push then ends the request.
            yield ("CANCEL", lock.id)
        yield from await_grant(protocol, lock)
        request.exchange_mode = None
        lower_mode()
        try:
            yield ("LOCK.REVERT", lock.id)
        finally:
            lower_mode()

    return Call(make_steps)
