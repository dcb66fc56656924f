"""The wait for a grant, and what deadlock detection learns of the locks that the waiter keeps."""

import copy
from typing import Any

from interlock.core.call import Call, Steps
from interlock.core.group_table import QueuedWait
from interlock.core.protocol import Protocol
from interlock.core.resp import Argument
from interlock.core.state import LockState, Scope, TransactionState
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
        ended_groups, extended_groups = protocol.groups.assign_scopes()
        for lock in ended_groups:
            protocol.start_call(end_group(lock))
        for lock in extended_groups:
            protocol.repeat_group(lock)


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
            for scope in [wait.scope, *wait.outer_scopes]:
                yield from _group_with_scope(protocol, wait, scope)
        except InterlockError as error:
            if request.is_pending and (yield ("CANCEL", lock.id)):
                if isinstance(request.error, CancelledError):
                    request.error = copy.copy(error)


def _list_group_arguments(protocol: Protocol, lock: LockState, scope: Scope) -> list[Argument]:
    lock_ids, has_transaction = [], False
    for member in scope.members - {lock}:
        if isinstance(member, TransactionState):
            has_transaction |= not member.has_ended
        elif isinstance(member, LockState) and member.id in protocol.locks:
            if member.transaction is not None:
                has_transaction |= not member.transaction.has_ended
            elif not member.is_release_sent:
                lock_ids.append(member.id)
    keywords = ["TXN"] if has_transaction and lock.transaction is None else []
    return [*keywords, *sorted(lock_ids)]


def _group_with_scope(protocol: Protocol, wait: QueuedWait, scope: Scope) -> Steps[None]:
    lock = wait.lock
    while wait.counts_scope(scope) and (arguments := _list_group_arguments(protocol, lock, scope)):
        lock.request.has_group = True
        if scope is wait.scope and "TXN" in arguments:
            _end_joined_group(protocol)
        try:
            for start in range(0, len(arguments), MAX_GROUP_SIZE):
                if not wait.counts_scope(scope):
                    break
                yield ("LOCK.GROUP", lock.id, *arguments[start:start + MAX_GROUP_SIZE])
            return
        except CommandError:
            # A lock has just ended, or else one is in the group of another request.
            if arguments == _list_group_arguments(protocol, lock, scope):
                protocol.groups.refused_locks[lock] = None
                return
