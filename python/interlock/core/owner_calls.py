"""Tells the node which thread or task owns a lock or the transaction.

Invariant: each lock has one owner in deadlock detection, which changes only by a call of the
application. The node counts an owner's locks as one transaction. A request from request_lock()
joins its owner only once it is granted or awaited, because its caller is not blocked until then.
"""

from interlock.core.protocol import Protocol
from interlock.core.state import LockState, TransactionState


def transfer_lock(protocol: Protocol, lock: LockState, owner: int) -> None:
    """`lock` is outside any transaction."""
    lock.owner = owner
    if lock.mode is not None or lock.sent_owner:
        protocol.send_lock_owner(lock)


def transfer_transaction(protocol: Protocol, transaction: TransactionState, owner: int) -> None:
    transaction.owner = owner
    if not (transaction.has_ended or transaction.is_beginning):
        protocol.send_command(("TXN.OWNER", owner))
