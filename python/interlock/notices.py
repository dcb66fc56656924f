"""What a node tells a client without being asked."""

from dataclasses import dataclass

from interlock.locks import Lock, Mode


@dataclass(frozen=True)
class BlockingNotice:
    """`lock` blocks another request, for `blocked_mode`."""

    lock: Lock
    blocked_mode: Mode


@dataclass(frozen=True)
class AbortNotice:
    """An operator asks the transaction to roll back."""

    transaction_id: str


@dataclass(frozen=True)
class FencedNotice:
    """The node lost its membership, and every lock of this client is lost."""


Notice = BlockingNotice | AbortNotice | FencedNotice
