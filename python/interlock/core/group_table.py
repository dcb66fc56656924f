"""Which queued request each `with` block's locks wait for, in deadlock detection.

The node counts a lock toward one request at a time. A lock that depends on several therefore
counts toward each in turn, so every edge that the node sees is a real one.
"""

import functools
import math
import random
import time
from collections import OrderedDict, deque
from dataclasses import dataclass, field

from interlock.core.state import LockState, RequestState, Scope, ScopeMember, TransactionState

# Seconds between two updates, and their increase for each queued wait.
UPDATE_INTERVAL = 0.05
UPDATE_INTERVAL_PER_WAIT = 0.0002
# Seconds. The random part prevents lockstep between clients, and can outlast a slow detection.
MIN_ROTATION_INTERVAL = 0.1
MEAN_ROTATION_JITTER = 0.2
MAX_ROTATION_JITTER = 1.0


@dataclass(eq=False)
class QueuedWait:
    """A call that waits for the queued request of `lock`."""

    lock: LockState
    scope: Scope
    outer_scopes: list[Scope] = field(default_factory=list)  # Those that are assigned to it.

    def counts_scope(self, scope: Scope) -> bool:
        return scope is self.scope or scope in self.outer_scopes

    def list_members(self) -> set[ScopeMember]:
        outer_members = (scope.members for scope in self.outer_scopes)
        return self.scope.members.union([self.lock], *outer_members)


class GroupTable:
    """Not thread-safe. Invariants:

    1. An outer scope is assigned to at most one wait.
    2. An outer scope makes a request a part of the transaction only while that has no other
       request, for which the request's locks would seem to wait.
    """

    def __init__(self) -> None:
        # They await the end of another group, the longest waiting first.
        self.refused_locks: OrderedDict[LockState, None] = OrderedDict()
        # The transaction's commands that may start a request, and the requests that may be pending.
        self.transaction_command_count = 0
        self._transaction_requests: deque[RequestState] = deque()
        self._joined_wait: QueuedWait | None = None  # See invariant 2.
        self._waits: dict[QueuedWait, None] = {}  # The one whose turn is next comes first.
        self._task_wait_count = 0  # Those that can have outer scopes.
        self._update_time = self._rotation_time = math.inf
        self._random = random.Random()

    def add_wait(self, lock: LockState, scope: Scope) -> QueuedWait:
        wait = QueuedWait(lock, scope)
        self._waits[wait] = None
        self._task_wait_count += scope.list_outer_scopes is not None
        return wait

    def remove_wait(self, wait: QueuedWait) -> None:
        del self._waits[wait]
        if wait is self._joined_wait:
            self._joined_wait = None
        self._task_wait_count -= wait.scope.list_outer_scopes is not None

    def add_transaction_request(self, request: RequestState) -> None:
        self._discard_ended_requests()
        self._transaction_requests.append(request)

    def take_joined_lock(self) -> LockState | None:
        """Precedes each request of the transaction. Returns a lock whose group must end first."""
        wait, self._joined_wait = self._joined_wait, None
        if wait is None:
            return None
        wait.outer_scopes.clear()
        return wait.lock

    def get_update_delay(self) -> float | None:
        """Returns the seconds until assign_scopes() is due, or None if it has nothing to do."""
        if not (self._task_wait_count or (self.refused_locks and self._waits)):
            self._update_time = math.inf
            return None
        now = time.monotonic()
        if self._update_time == math.inf:
            self._schedule_update(now, has_rotated=True)
        return max(self._update_time - now, 0)

    def assign_scopes(self) -> tuple[list[LockState], list[LockState]]:
        """Returns the locks whose groups must end, and those whose groups have grown."""
        is_rotation_due = time.monotonic() >= self._rotation_time
        candidates: dict[Scope, list[QueuedWait]] = {}
        is_transactional = functools.cache(_is_transactional)
        is_transaction_waiting = self._has_transaction_request() or any(
            is_transactional(wait.scope) for wait in self._waits)
        for wait in self._waits:
            for scope in wait.scope.list_outer_scopes() if wait.scope.list_outer_scopes else ():
                if scope.members and not (is_transaction_waiting and wait.lock.transaction is None
                                          and is_transactional(scope)):
                    candidates.setdefault(scope, []).append(wait)
        ended_waits = self._list_obstructing_waits() if is_rotation_due else []
        for wait in self._waits:
            if any(wait not in candidates.get(scope, ())
                   or (is_rotation_due and len(candidates[scope]) > 1)
                   for scope in wait.outer_scopes):
                ended_waits.append(wait)
        for wait in ended_waits:
            wait.outer_scopes.clear()
            self._waits[wait] = self._waits.pop(wait)
            if wait is self._joined_wait:
                self._joined_wait = None
        assigned_scopes = {scope for wait in self._waits for scope in wait.outer_scopes}
        extended_locks = []
        for scope, waits in candidates.items():
            if scope not in assigned_scopes:
                wait = min(waits, key=set(ended_waits).__contains__)
                if wait.lock.transaction is None and is_transactional(scope):
                    if self._joined_wait not in (None, wait):
                        continue
                    self._joined_wait = wait
                wait.outer_scopes.append(scope)
                extended_locks.append(wait.lock)
        self._schedule_update(time.monotonic(), is_rotation_due)
        return list(dict.fromkeys(wait.lock for wait in ended_waits)), extended_locks

    def _schedule_update(self, now: float, has_rotated: bool) -> None:
        self._update_time = now + UPDATE_INTERVAL + UPDATE_INTERVAL_PER_WAIT * len(self._waits)
        if has_rotated:
            jitter = min(self._random.expovariate(1 / MEAN_ROTATION_JITTER), MAX_ROTATION_JITTER)
            self._rotation_time = now + MIN_ROTATION_INTERVAL + jitter

    def _discard_ended_requests(self) -> None:
        requests = self._transaction_requests
        while requests and not requests[0].is_pending:
            requests.popleft()
        while requests and not requests[-1].is_pending:
            requests.pop()

    def _has_transaction_request(self) -> bool:
        self._discard_ended_requests()
        return bool(self._transaction_requests or self.transaction_command_count)

    def _list_obstructing_waits(self) -> list[QueuedWait]:
        """Returns those whose groups may have a lock that a refused group needs."""
        needed_members = {member for wait in self._waits if wait.lock in self.refused_locks
                          for member in wait.list_members()}
        return [wait for wait in self._waits
                if wait.lock.request.has_group and wait.lock not in self.refused_locks
                and not needed_members.isdisjoint(wait.list_members())]


def _is_transactional(scope: Scope) -> bool:
    return any(member.transaction is not None or member.was_attached
               if isinstance(member, LockState) else isinstance(member, TransactionState)
               for member in list(scope.members))
