"""The wait for a grant, and what deadlock detection learns of the locks that the waiter keeps.

Invariant: each edge that the node sees is real. LOCK.DEPEND adds one edge, from a lock or the
transaction to a request. LOCK.GROUP also gives the locks one ID, for the operator's commands, but
then they share all their edges. So a lock is grouped only while it waits for that request alone.
"""

import copy
import functools
from collections.abc import Iterable

from interlock.core.call import Steps
from interlock.core.protocol import ErrorHandler, Protocol
from interlock.core.resp import Argument
from interlock.core.state import (
    LockState,
    QueuedWait,
    Scope,
    ScopeMember,
    TransactionState,
    merge_members,
)
from interlock.errors import InterlockError

# The lock IDs of one command, which has at most 256 arguments.
MAX_LOCK_ID_COUNT = 250


def await_grant(protocol: Protocol, lock: LockState, scope: Scope) -> Steps[None]:
    """If the node cannot count `scope` in deadlock detection, the request ends with that error."""
    request = lock.request
    yield from await_request_end(protocol, lock, scope)
    if request.error is not None:
        raise copy.copy(request.error)


def await_request_end(protocol: Protocol, lock: LockState, scope: Scope) -> Steps[None]:
    request = lock.request
    while request.is_pending and not request.is_queued:
        yield lock.waiters
    if request.is_pending:
        wait = QueuedWait(lock, request)
        if scope.members:
            wait.own_dependents = scope.list_dependents()
        request.waits.append(wait)
        if scope.list_outer_scopes:
            protocol.wait_table.add_wait(scope, wait)
        try:
            _begin_group(protocol, wait)
            _send_dependents(protocol, wait)
            while request.is_pending:
                yield lock.waiters
        finally:
            protocol.wait_table.waits.pop(scope, None)
            request.waits.remove(wait)
            end_group(protocol, wait)
            _send_dependents(protocol, wait)


def update_dependents(protocol: Protocol, scopes: Iterable[Scope] | None = None) -> None:
    """Follows a change of the tasks that await `scopes`, or else WaitTable.get_update_delay()."""
    table = protocol.wait_table
    for wait in table.update_next_slice() if scopes is None else table.update_waits(scopes):
        _send_dependents(protocol, wait)


def end_group(protocol: Protocol, wait: QueuedWait | None) -> None:
    """Replaces the group of `wait` with dependencies."""
    if wait is None or not wait.grouped_locks:
        return
    for lock in wait.grouped_locks:
        lock.group_wait = None
    wait.grouped_locks = frozenset()
    if wait.request.is_pending:
        protocol.send_command(("LOCK.UNGROUP", wait.lock.id))
        _send_dependents(protocol, wait)


def _begin_group(protocol: Protocol, wait: QueuedWait) -> None:
    def can_group(lock: LockState) -> bool:
        return not (lock.transaction or lock.was_attached or lock.group_wait
                    or lock.dependency_count or lock.conversions)

    locks = {member for member in wait.own_dependents if isinstance(member, LockState)
             and can_group(member) and not member.request.is_pending}
    if locks and can_group(wait.lock):
        wait.grouped_locks = {wait.lock, *locks}
        for lock in wait.grouped_locks:
            lock.group_wait = wait
        _send_members(protocol, "LOCK.GROUP", wait, locks, lambda _: end_group(protocol, wait))


def _send_dependents(protocol: Protocol, wait: QueuedWait) -> None:
    """Sends the difference between the node's dependents of the request and those of its waits."""
    lock, request = wait.lock, wait.request
    waits = request.waits if request.is_pending else []
    members = merge_members([*(other.own_dependents - other.grouped_locks for other in waits),
                             *(other.outer_dependents for other in waits)])
    if (owner := lock.transaction or lock) in members:
        members = members - {owner}
    if members == request.dependents:
        return
    added_members, removed_members = members - request.dependents, request.dependents - members
    request.dependents = members
    for member in added_members | removed_members:
        member.dependency_count += 1 if member in added_members else -1
    if request.is_pending:
        _send_members(protocol, "LOCK.UNDEPEND", wait, removed_members)
        for member in added_members:
            end_group(protocol, member.group_wait)
        _send_members(protocol, "LOCK.DEPEND", wait, added_members,
                      functools.partial(_cancel_request, protocol, wait))


def _cancel_request(protocol: Protocol, wait: QueuedWait, error: InterlockError) -> None:
    if wait.request.is_pending and wait.request.cancel_reason is None:
        wait.request.cancel_reason = copy.copy(error)
        protocol.send_command(("CANCEL", wait.lock.id))


def _send_members(protocol: Protocol, name: str, wait: QueuedWait, members: Iterable[ScopeMember],
                  handle_error: ErrorHandler = lambda error: None) -> None:
    arguments: list[Argument] = [
        member.id if isinstance(member, LockState) else "TXN" for member in members
        if not (isinstance(member, TransactionState) and member.has_ended)]
    for start in range(0, len(arguments), MAX_LOCK_ID_COUNT):
        protocol.send_command((name, wait.lock.id, *arguments[start:start + MAX_LOCK_ID_COUNT]),
                              handle_error)
