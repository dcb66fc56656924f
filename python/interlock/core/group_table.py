"""Which queued request each `with` block's locks wait for, in deadlock detection.

The node counts a lock toward one request at a time. A lock that depends on several therefore
counts toward each in turn, so every edge that the node sees is a real one.
"""

import math
import random
import time
from collections import OrderedDict
from dataclasses import dataclass, field

from interlock.core.state import LockState, Scope, ScopeMember, TransactionState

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
    """Invariant: an outer scope is assigned to at most one wait. Not thread-safe."""

    def __init__(self) -> None:
        # They await the end of another group, the longest waiting first.
        self.refused_locks: OrderedDict[LockState, None] = OrderedDict()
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
        self._task_wait_count -= wait.scope.list_outer_scopes is not None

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
        for wait in self._waits:
            for scope in self._list_assignable_scopes(wait):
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
        assigned_scopes = {scope for wait in self._waits for scope in wait.outer_scopes}
        extended_locks = []
        for scope, waits in candidates.items():
            if scope not in assigned_scopes:
                wait = min(waits, key=ended_waits.__contains__)
                wait.outer_scopes.append(scope)
                extended_locks.append(wait.lock)
        self._schedule_update(time.monotonic(), is_rotation_due)
        return list(dict.fromkeys(wait.lock for wait in ended_waits)), extended_locks

    def _schedule_update(self, now: float, has_rotated: bool) -> None:
        self._update_time = now + UPDATE_INTERVAL + UPDATE_INTERVAL_PER_WAIT * len(self._waits)
        if has_rotated:
            jitter = min(self._random.expovariate(1 / MEAN_ROTATION_JITTER), MAX_ROTATION_JITTER)
            self._rotation_time = now + MIN_ROTATION_INTERVAL + jitter

    def _list_assignable_scopes(self, wait: QueuedWait) -> list[Scope]:
        scopes = wait.scope.list_outer_scopes() if wait.scope.list_outer_scopes else []
        return [scope for scope in scopes
                if scope.members and not self._adds_false_edges(wait, scope)]

    def _adds_false_edges(self, wait: QueuedWait, scope: Scope) -> bool:
        """Whether the locks of `wait` would seem to wait for the transaction's other requests.

        Those requests then stand for the transaction, until they end.
        """
        return (wait.lock.transaction is None and any(map(_is_transactional, scope.members))
                and any(other.lock.transaction is not None for other in self._waits))

    def _list_obstructing_waits(self) -> list[QueuedWait]:
        """Returns those whose groups may have a lock that a refused group needs."""
        needed_members = {member for wait in self._waits if wait.lock in self.refused_locks
                          for member in wait.list_members()}
        return [wait for wait in self._waits
                if wait.lock.request.has_group and wait.lock not in self.refused_locks
                and not needed_members.isdisjoint(wait.list_members())]


def _is_transactional(member: ScopeMember) -> bool:
    return isinstance(member, TransactionState) or (
        isinstance(member, LockState) and member.transaction is not None)
