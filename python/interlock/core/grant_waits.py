"""The wait for a grant, and the locks that the waiter keeps until then."""

import copy

from interlock.core.call import Steps
from interlock.core.protocol import Protocol
from interlock.core.resp import Argument
from interlock.core.state import LockState, Scope
from interlock.errors import InterlockError, TryAgainError

# The lock IDs of one command, which has at most 256 arguments.
MAX_LOCK_ID_COUNT = 250


def await_grant(protocol: Protocol, lock: LockState, scope: Scope) -> Steps[None]:
    """If the node cannot count `scope` in deadlock detection, the request ends with that error."""
    request = lock.request
    yield from await_request_end(protocol, lock, scope)
    if request.error is not None:
        raise copy.copy(request.error)


def await_request_end(protocol: Protocol, lock: LockState, scope: Scope) -> Steps[None]:
    def cancel_request(error: InterlockError) -> None:
        if isinstance(error, TryAgainError) and request.is_pending:
            request.cancel_reason = copy.copy(error)
            protocol.send_command(("CANCEL", lock.id))

    request = lock.request
    while request.is_pending and not request.is_queued:
        yield lock.waiters
    arguments: list[Argument] = [
        member.id if isinstance(member, LockState) else "TXN" for member in scope.members.copy()
        if request.is_pending
        and (not isinstance(member, LockState) or member.id in protocol.locks)]
    for start in range(0, len(arguments), MAX_LOCK_ID_COUNT):
        protocol.send_command(("LOCK.GROUP", lock.id, *arguments[start:start + MAX_LOCK_ID_COUNT]),
                              cancel_request)
    try:
        while request.is_pending:
            yield lock.waiters
    finally:
        if arguments and request.is_pending:
            protocol.send_command(("LOCK.UNGROUP", lock.id))
