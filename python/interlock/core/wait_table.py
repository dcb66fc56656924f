"""The calls that wait for queued requests, and the locks that are kept until each has returned."""

import math
import time
from collections import Counter
from collections.abc import Iterable
from itertools import chain

from interlock.core.state import LockState, QueuedWait, Scope, ScopeMember, merge_members

# Seconds between two updates, and their increase for each queued wait.
UPDATE_INTERVAL = 0.05
UPDATE_INTERVAL_PER_WAIT = 0.0002
# If an outer scope's members times its waits exceed this, a lock counts only once it is contended.
MAX_UNFILTERED_DEPENDENCY_COUNT = 256
# Further waits share the next update, since each would otherwise visit the same outer scopes.
MAX_IMMEDIATE_WAIT_COUNT = 64
# The waits that an update visits before the event loop can run again.
UPDATE_SLICE_SIZE = 128


class WaitTable:
    """The waits of tasks, whose outer scopes can change at any time. Not thread-safe."""

    def __init__(self) -> None:
        self.waits: dict[Scope, QueuedWait] = {}
        self._wait_counts: Counter[Scope] = Counter()  # By outer scope, at the latest full update.
        self._update_time = math.inf
        # Of the update in progress.
        self._unvisited_scopes: list[Scope] = []
        self._partial_wait_counts: Counter[Scope] = Counter()

    def add_wait(self, scope: Scope, wait: QueuedWait) -> None:
        self.waits[scope] = wait
        if len(self.waits) <= MAX_IMMEDIATE_WAIT_COUNT:
            self.update_waits([scope])

    def get_update_delay(self) -> float | None:
        """Returns the seconds until update_next_slice() is due, or None if there is no wait."""
        if not self.waits:
            self._update_time = math.inf
            self._wait_counts.clear()
            self._unvisited_scopes.clear()
            self._partial_wait_counts.clear()
            return None
        if self._update_time == math.inf:
            self._update_time = (time.monotonic() + UPDATE_INTERVAL
                                 + UPDATE_INTERVAL_PER_WAIT * len(self.waits))
        return max(self._update_time - time.monotonic(), 0)

    def update_next_slice(self) -> list[QueuedWait]:
        """Begins or continues an update. Returns the waits whose outer_dependents have changed."""
        if not self._unvisited_scopes:
            self._unvisited_scopes = list(self.waits)
        outer_scopes = self._find_outer_scopes(self._unvisited_scopes[-UPDATE_SLICE_SIZE:])
        del self._unvisited_scopes[-UPDATE_SLICE_SIZE:]
        self._partial_wait_counts.update(chain.from_iterable(outer_scopes.values()))
        if not self._unvisited_scopes:
            self._wait_counts, self._partial_wait_counts = self._partial_wait_counts, Counter()
            self._update_time = math.inf
        return self._assign_dependents(outer_scopes)

    def update_waits(self, scopes: Iterable[Scope]) -> list[QueuedWait]:
        """The same for the waits of `scopes` alone."""
        return self._assign_dependents(self._find_outer_scopes(scopes))

    def _find_outer_scopes(self, scopes: Iterable[Scope]) -> dict[QueuedWait, list[Scope]]:
        return {self.waits[scope]: scope.list_outer_scopes() for scope in scopes
                if scope in self.waits and scope.list_outer_scopes}

    def _assign_dependents(self, outer_scopes: dict[QueuedWait, list[Scope]]) -> list[QueuedWait]:
        dependents = {scope: self._select_dependents(scope)
                      for scope in set().union(*outer_scopes.values())}
        changed_waits = []
        for wait, scopes in outer_scopes.items():
            members = merge_members(dependents[scope] for scope in scopes)
            if members != wait.outer_dependents:
                wait.outer_dependents = members
                changed_waits.append(wait)
        return changed_waits

    def _select_dependents(self, scope: Scope) -> set[ScopeMember]:
        members = scope.list_dependents()
        wait_count = max(self._wait_counts.get(scope, len(self.waits)),
                         self._partial_wait_counts[scope])
        if len(members) * wait_count <= MAX_UNFILTERED_DEPENDENCY_COUNT:
            return members
        return {member for member in members if not isinstance(member, LockState)
                or member.has_blocked or member.was_attached or member.request.is_pending}
