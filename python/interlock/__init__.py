"""A client for the node socket of Interlock, a distributed lock manager.

    with interlock.Client("node-0.sock") as client, client.begin_transaction() as transaction:
        transaction.acquire("seat/12/7", interlock.Mode.EX, timeout=1.0)
        client.write_disk(4096, b"sold")
"""

from interlock.client import Client, Notice
from interlock.core.client_calls import Location
from interlock.core.page_calls import Page, PageState
from interlock.core.prepared_calls import PreparedTransaction
from interlock.core.query_calls import LockDetails
from interlock.errors import (
    CancelledError,
    CommandError,
    ConflictError,
    ConnectionClosedError,
    DeadlockError,
    FencedError,
    InterlockError,
    LockTimeoutError,
    PermissionDeniedError,
    TryAgainError,
    UnacknowledgedError,
    UnsupportedError,
)
from interlock.key_range import KeyRange
from interlock.locks import BlockingNotice, Lock
from interlock.modes import Mode
from interlock.notices import AbortNotice, FencedNotice
from interlock.transaction import Transaction

__all__ = [
    "AbortNotice",
    "BlockingNotice",
    "CancelledError",
    "Client",
    "CommandError",
    "ConflictError",
    "ConnectionClosedError",
    "DeadlockError",
    "FencedError",
    "FencedNotice",
    "InterlockError",
    "KeyRange",
    "Location",
    "Lock",
    "LockDetails",
    "LockTimeoutError",
    "Mode",
    "Notice",
    "Page",
    "PageState",
    "PermissionDeniedError",
    "PreparedTransaction",
    "Transaction",
    "TryAgainError",
    "UnacknowledgedError",
    "UnsupportedError",
]
