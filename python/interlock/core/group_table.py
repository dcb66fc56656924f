"""Which queued request each `with` block's locks wait for, in deadlock detection.

The node counts a lock toward one request at a time. A lock that depends on several therefore
counts toward each in turn, so every edge that the node sees is a real one.
"""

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
    # What it counts of the scopes that are assigned to it.
    outer_members: set[ScopeMember] = field(default_factory=set)

    def list_members(self) -> set[ScopeMember]:
        return self.scope.members.union([self.lock], self.outer_members)


@dataclass
class GroupChanges:
    """Each group is named by the lock of its request."""

    ended_groups: list[LockState] = field(default_factory=list)
    removed_locks: dict[LockState, list[LockState]] = field(default_factory=dict)
    extended_groups: list[LockState] = field(default_factory=list)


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
        self._waits: dict[QueuedWait, None] = {}
        # For each outer scope, its wait and the end of that wait's turn.
        self._turns: dict[Scope, tuple[QueuedWait, float]] = {}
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
        if not self._task_wait_count:
            self._turns.clear()

    def add_transaction_request(self, request: RequestState) -> None:
        self._discard_ended_requests()
        self._transaction_requests.append(request)

    def take_joined_lock(self) -> LockState | None:
        """Precedes each request of the transaction. Returns a lock whose group must end first."""
        wait, self._joined_wait = self._joined_wait, None
        if wait is None:
            return None
        wait.outer_members.clear()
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

    def assign_scopes(self) -> GroupChanges:
        """Returns the difference between the node's groups and the current dependencies."""
        is_rotation_due = time.monotonic() >= self._rotation_time
        ended_waits = self._list_obstructing_waits() if is_rotation_due else []
        self._update_turns()
        outer_members, joined_wait = self._select_outer_members()
        if self._joined_wait is not None and self._joined_wait is not joined_wait:
            ended_waits.append(self._joined_wait)
        self._joined_wait = joined_wait
        changes = GroupChanges(list(dict.fromkeys(wait.lock for wait in ended_waits)))
        for wait in self._waits:
            members = outer_members.get(wait, set())
            for member in wait.outer_members - members - wait.scope.members - {wait.lock}:
                if isinstance(member, LockState):
                    changes.removed_locks.setdefault(wait.lock, []).append(member)
            if not members <= wait.outer_members:
                changes.extended_groups.append(wait.lock)
            wait.outer_members = members
        self._schedule_update(time.monotonic(), is_rotation_due)
        return changes

    def _update_turns(self) -> None:
        candidates: dict[Scope, list[QueuedWait]] = {}
        for wait in self._waits:
            for scope in wait.scope.list_outer_scopes() if wait.scope.list_outer_scopes else ():
                if scope.members:
                    candidates.setdefault(scope, []).append(wait)
        now, prior_turns, self._turns = time.monotonic(), self._turns, {}
        for scope, waits in candidates.items():
            turn = prior_turns.get(scope)
            index = waits.index(turn[0]) if turn and turn[0] in waits else -1
            if turn is None or index < 0 or now >= turn[1]:
                turn = waits[(index + 1) % len(waits)], now + self._draw_rotation_interval()
            self._turns[scope] = turn

    def _select_outer_members(self) -> tuple[dict[QueuedWait, set[ScopeMember]], QueuedWait | None]:
        """Also returns the wait that these members make a part of the transaction."""
        can_join = not (self._has_transaction_request() or any(
            _is_transactional(member) for wait in self._waits
            for member in list(wait.scope.members)))
        outer_members: dict[QueuedWait, set[ScopeMember]] = {}
        joined_wait = None
        for scope, (wait, _) in self._turns.items():
            for member in scope.members:
                if _is_transactional(member):
                    if not can_join or joined_wait not in (None, wait):
                        continue
                    joined_wait = wait
                outer_members.setdefault(wait, set()).add(member)
        return outer_members, joined_wait

    def _draw_rotation_interval(self) -> float:
        jitter = min(self._random.expovariate(1 / MEAN_ROTATION_JITTER), MAX_ROTATION_JITTER)
        return MIN_ROTATION_INTERVAL + jitter

    def _schedule_update(self, now: float, has_rotated: bool) -> None:
        self._update_time = now + UPDATE_INTERVAL + UPDATE_INTERVAL_PER_WAIT * len(self._waits)
        if has_rotated:
            self._rotation_time = now + self._draw_rotation_interval()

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


def _is_transactional(member: ScopeMember) -> bool:
    if isinstance(member, LockState):
        return member.transaction is not None or member.was_attached
    return isinstance(member, TransactionState)
