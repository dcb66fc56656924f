"""The notices that concern no single lock."""

from dataclasses import dataclass


@dataclass(frozen=True)
class AbortNotice:
    """An operator asks the transaction to roll back."""

    transaction_id: str


@dataclass(frozen=True)
class FencedNotice:
    """The node lost its membership, and every lock of this client is lost."""
