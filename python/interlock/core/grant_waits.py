"""The wait for a grant, and what deadlock detection learns of the locks that the waiter keeps."""

import copy
from collections.abc import Callable
from typing import Any

from interlock.core.call import Call, Steps
from interlock.core.group_table import QueuedWait
from interlock.core.protocol import Protocol
from interlock.core.resp import Argument
from interlock.core.state import LockState, Scope, ScopeMember, TransactionState
from interlock.errors import CancelledError, CommandError, InterlockError

# The lock IDs of one LOCK.GROUP. A command has at most 256 arguments.
MAX_GROUP_SIZE = 250


def await_grant(protocol: Protocol, lock: LockState, scope: Scope) -> Steps[None]:
    """If the node cannot count `scope` in deadlock detection, the request ends with that error."""
    request = lock.request
    while request.is_pending and not request.is_queued:
        yield lock.waiters
    if request.is_pending:
        wait = protocol.groups.add_wait(lock, scope)
        try:
            yield from _await_queued_request(protocol, wait)
        finally:
            protocol.groups.remove_wait(wait)
    if request.error is not None:
        raise copy.copy(request.error)


def update_groups(protocol: Protocol) -> None:
    """The driver calls it after protocol.groups.get_update_delay(), or earlier."""
    if protocol.groups.get_update_delay() == 0:
        changes = protocol.groups.assign_scopes()
        for lock, removed_locks in changes.removed_locks.items():
            for removed_lock in removed_locks:
                removed_lock.group_locks.discard(lock)
            _reduce_group(protocol, lock, removed_locks)
        for lock in changes.ended_groups:
            protocol.start_call(end_group(lock))
        # Another call that waits for the same request may still need a removed lock.
        for lock in dict.fromkeys([*changes.removed_locks, *changes.extended_groups]):
            protocol.repeat_group(lock)
        if changes.removed_locks:
            protocol.retry_groups()


def ungroup_lock(protocol: Protocol, lock: LockState) -> None:
    """Precedes an awaited conversion, for which the other locks of a group would seem to wait."""
    lock.is_ungrouped = True
    for group_lock in list(lock.group_locks):
        _reduce_group(protocol, group_lock, [lock])


def _reduce_group(protocol: Protocol, group_lock: LockState, locks: list[LockState]) -> None:
    def make_call(lock_ids: list[int]) -> Call[None]:
        def make_steps(_protocol: Protocol, _call: Call[None]) -> Steps[None]:
            if group_lock.request.is_pending:
                yield ("LOCK.UNGROUP", group_lock.id, *lock_ids)

        return Call(make_steps, is_deferrable=False)

    for start in range(0, len(locks), MAX_GROUP_SIZE):
        protocol.start_call(make_call([lock.id for lock in locks[start:start + MAX_GROUP_SIZE]]))


def end_group(lock: LockState) -> Call[None]:
    """The calls that still wait for `lock` then group it with their scopes again."""
    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        request = lock.request
        if request.is_pending and request.is_queued:
            yield ("LOCK.UNGROUP", lock.id)
            protocol.groups.refused_locks[lock] = None
            protocol.retry_groups()

    return Call(make_steps, is_deferrable=False)


def send_lock_command(protocol: Protocol, transaction: TransactionState | None,
                      command: tuple[Argument, ...]) -> Steps[Any]:
    """Returns the reply to `command`, which starts a request of `transaction`, or of none."""
    if transaction is None:
        return (yield command)
    _end_joined_group(protocol)
    protocol.groups.transaction_command_count += 1
    try:
        return (yield command)
    finally:
        protocol.groups.transaction_command_count -= 1


def _end_joined_group(protocol: Protocol) -> None:
    if lock := protocol.groups.take_joined_lock():
        protocol.start_call(end_group(lock))


def _await_queued_request(protocol: Protocol, wait: QueuedWait) -> Steps[None]:
    lock, request, group_end_count = wait.lock, wait.lock.request, None
    while request.is_pending:
        if group_end_count == request.group_end_count:
            yield lock.waiters
            continue
        group_end_count = request.group_end_count
        try:
            yield from _group_with_members(protocol, lock, lambda: wait.scope.members, is_own=True)
            yield from _group_with_members(protocol, lock, lambda: wait.outer_members, is_own=False)
        except InterlockError as error:
            if request.is_pending and (yield ("CANCEL", lock.id)):
                if isinstance(request.error, CancelledError):
                    request.error = copy.copy(error)


def _list_group_arguments(protocol: Protocol, lock: LockState,
                          members: set[ScopeMember]) -> list[Argument]:
    lock_ids, has_transaction = [], False
    for member in members - {lock}:
        if isinstance(member, TransactionState):
            has_transaction |= not member.has_ended
        elif isinstance(member, LockState) and member.id in protocol.locks:
            if member.transaction is not None:
                has_transaction |= not member.transaction.has_ended
            elif not (member.is_release_sent or member.is_ungrouped):
                lock_ids.append(member.id)
    keywords = ["TXN"] if has_transaction and lock.transaction is None else []
    return [*keywords, *sorted(lock_ids)]


def _record_group(lock: LockState, members: set[ScopeMember]) -> None:
    for member in members - {lock}:
        if isinstance(member, LockState):
            member.group_locks = {lock, *(group_lock for group_lock in member.group_locks
                                          if group_lock.request.is_pending)}


def _group_with_members(protocol: Protocol, lock: LockState,
                        get_members: Callable[[], set[ScopeMember]], is_own: bool) -> Steps[None]:
    """The members can change during each command. `is_own` is false for those of outer scopes."""
    sent_arguments: set[Argument] = set()

    def list_next_arguments() -> list[Argument]:
        _record_group(lock, get_members())
        return [argument for argument in _list_group_arguments(protocol, lock, get_members())
                if argument not in sent_arguments][:MAX_GROUP_SIZE]

    while arguments := list_next_arguments():
        lock.request.has_group = True
        if is_own and "TXN" in arguments:
            _end_joined_group(protocol)
        try:
            yield ("LOCK.GROUP", lock.id, *arguments)
            sent_arguments.update(arguments)
        except CommandError:
            # A lock has just ended, or else one is in the group of another request.
            if arguments == list_next_arguments():
                protocol.groups.refused_locks[lock] = None
                return
