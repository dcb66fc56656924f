"""The calls on prepared transactions."""

from dataclasses import dataclass
from typing import Any

from interlock.core.call import Call, Steps
from interlock.core.client_calls import check_active, end_transaction, run_query, wait_for_begin
from interlock.core.protocol import Protocol
from interlock.core.query_calls import LockDetails, parse_locks
from interlock.core.resp import ENCODING_ERRORS
from interlock.core.state import NO_OWNER, LockState, RequestState, TransactionState
from interlock.errors import CommandError, ConflictError, TryAgainError
from interlock.key_range import parse_range
from interlock.modes import Mode

_REFUSAL_ERRORS = (*ENCODING_ERRORS, ConflictError, TryAgainError)


@dataclass(frozen=True)
class PreparedTransaction:
    """With is_orphan no session holds it. With is_retained, `node` awaits its recovery."""

    global_id: bytes
    node: int
    incarnation: int
    transaction_id: str
    label: str
    is_orphan: bool
    is_retained: bool


def prepare_transaction(transaction: TransactionState, global_id: str | bytes) -> Call[None]:
    """It cannot be reverted, so a transaction whose call was abandoned may be prepared."""
    def make_steps(_protocol: Protocol, _call: Call[None]) -> Steps[None]:
        try:
            yield from check_active(transaction)
            yield ("TXN.PREPARE", global_id)
            transaction.is_prepared = True
        except _REFUSAL_ERRORS as error:
            if not isinstance(error, TryAgainError) or error.cause == "limit":
                transaction.unrefused_prepare_count -= 1
            raise

    transaction.unrefused_prepare_count += 1
    return Call(make_steps)


def adopt_transaction(global_id: str | bytes, owner: int) -> Call[TransactionState]:
    transaction = TransactionState(unrefused_prepare_count=1)
    transaction.owner = owner

    def make_steps(protocol: Protocol, call: Call[TransactionState]) -> Steps[TransactionState]:
        previous = protocol.transaction
        if previous is not None and not previous.has_ended:
            raise CommandError(f"transaction {previous.id} has not ended")
        protocol.transaction = transaction
        transaction.initial_write_count = protocol.write_count
        try:
            if previous is not None:
                yield from wait_for_begin(previous)  # Its TXN.END waits there too, and is first.
            transaction_id, locks = yield ("TXN.ADOPT", global_id)
        except BaseException:
            transaction.has_ended = True
            raise
        finally:
            transaction.is_beginning = False
            protocol.wake_waiters(transaction.begin_waiters)
        call.undo = lambda: end_transaction(transaction, orphan=True)
        transaction.id = transaction_id.decode()
        transaction.adopted_locks = [
            protocol.add_lock(LockState(lock_id, name, transaction, RequestState(
                call.delivery, is_pending=False), Mode(mode.decode()), parse_range(*keys)))
            for lock_id, name, mode, *keys in locks]
        transaction.is_prepared = True
        if owner != NO_OWNER:
            protocol.send_command(("TXN.OWNER", owner))
        return transaction

    return Call(make_steps)


def list_transactions(prefix: str | bytes) -> Call[list[PreparedTransaction]]:
    return run_query(_parse_transactions, "PREPARED.LIST", "PREFIX", prefix)


def list_locks(global_id: str | bytes) -> Call[list[LockDetails]]:
    return run_query(parse_locks, "PREPARED.LOCKS", global_id)


def end_by_global_id(global_id: str | bytes) -> Call[bool]:
    return run_query(bool, "PREPARED.END", global_id)


def _parse_transactions(reply: list[list[Any]]) -> list[PreparedTransaction]:
    entries = (dict(zip(items[::2], items[1::2])) for items in reply)
    return [PreparedTransaction(
        entry[b"global_id"], entry[b"node"], entry[b"incarnation"], entry[b"transaction"].decode(),
        entry[b"label"].decode(errors="backslashreplace"), bool(entry[b"is_orphan"]),
        bool(entry[b"is_retained"])) for entry in entries]
