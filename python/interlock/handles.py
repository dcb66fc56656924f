"""What the lock and transaction objects of the two clients have in common."""

import weakref
from collections.abc import Callable
from typing import Generic, Self, TypeVar
from typing import Protocol as Interface

from interlock.core.owner_calls import transfer_lock, transfer_transaction
from interlock.core.protocol import Protocol
from interlock.core.state import LockState, TransactionState


class OwnerSource(Interface):
    def get_owner(self) -> int:
        """Returns the owner ID of the calling thread or task."""

    def post_task(self, task: Callable[[Protocol], object]) -> None:
        """Runs `task` before any later call, and does not wait for the node."""


ConnectionType = TypeVar("ConnectionType", bound=OwnerSource)


class LockHandle(Generic[ConnectionType]):
    """It keeps its connection open. The protocol's state refers to it only weakly."""

    def __init__(self, connection: ConnectionType, state: LockState) -> None:
        self.id = state.id
        self.name = state.name
        self.key_range = state.key_range
        self._connection = connection
        self._state = state
        state.find_handle = weakref.ref(self)

    @classmethod
    def _get_handle(cls, connection: ConnectionType, state: LockState) -> Self:
        return state.find_handle() or cls(connection, state)

    def _claim_ownership(self) -> None:
        lock = self._state
        if lock.transaction is None and (owner := self._connection.get_owner()) != lock.owner:
            self._connection.post_task(lambda protocol: transfer_lock(protocol, lock, owner))

    def __repr__(self) -> str:
        return f"Lock(id={self.id}, name={self.name!r}, mode={self._state.get_held_mode()})"

    # Two threads can each create a handle for one lock.
    def __eq__(self, other: object) -> bool:
        return isinstance(other, LockHandle) and self._state is other._state

    def __hash__(self) -> int:
        return hash(self._state)


class TransactionHandle(Generic[ConnectionType]):
    def __init__(self, connection: ConnectionType, state: TransactionState) -> None:
        self._connection = connection
        self._state = state

    @property
    def has_ended(self) -> bool:
        return self._state.has_ended

    def _claim_ownership(self) -> None:
        transaction, owner = self._state, self._connection.get_owner()
        if owner != transaction.owner:
            self._connection.post_task(
                lambda protocol: transfer_transaction(protocol, transaction, owner))
