"""The calls that concern no single lock."""

from __future__ import annotations

import contextlib
import copy
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from interlock.core.call import Call, FastPath, Result, Steps
from interlock.core.protocol import NoticeState, Protocol, read_lease_clock
from interlock.core.resp import Argument, encode_command
from interlock.core.state import NO_OWNER, TransactionState
from interlock.errors import (
    CommandError,
    ConnectionClosedError,
    FencedError,
    InterlockError,
    TryAgainError,
    UnacknowledgedError,
)

DEFAULT_LOCKSPACE = "default"
# Seconds after which a node that has not answered LEASE is taken to have no lease.
LEASE_QUERY_TIMEOUT = 1.0
INTEGER_PATTERN = re.compile(rb":(\d+)\r\n")
# The replies to TXN.OWNER and TXN.BEGIN.
BEGIN_PATTERN = re.compile(rb"\+OK\r\n(?:\$\d+\r\n(\S+)\r\n)?")
BEGIN_COMMAND = encode_command("TXN.BEGIN")
END_COMMAND = encode_command("TXN.END")


@dataclass(frozen=True)
class Location:
    directory: int
    master: int | None


def wait_for_begin(transaction: TransactionState) -> Steps[None]:
    while transaction.is_beginning or transaction.is_reverting_adoptions:
        yield transaction.begin_waiters


def send_release(command: Steps[Any], remove_locks: Callable[[], object],
                 is_block_exit: bool) -> Steps[None]:
    """Runs `command`, whose TRYAGAIN means that the release is done, but may not be visible yet.

    The application must not take that for a failure of its transaction, and repeat it.
    """
    try:
        yield from command
    except TryAgainError as error:
        remove_locks()
        if not is_block_exit:
            raise UnacknowledgedError(
                f"the release is done, but other nodes may not see it yet: {error}") from None
    else:
        remove_locks()


def send_bulk_release(protocol: Protocol, transaction: TransactionState,
                      command: tuple[Argument, ...], savepoint: int = 0) -> Steps[Any]:
    """Returns the reply to `command`, which releases the locks taken since `savepoint`.

    An adopted lock among them that the application has not received first becomes an orphan again.
    """
    if not transaction.has_undelivered_adoption():
        return (yield command)
    transaction.is_reverting_adoptions = True
    try:
        yield ("PING",)  # Its reply follows the lock IDs of the adoptions.
        for delivery, lock in list(transaction.adoptions.items()):
            if lock and not delivery.is_complete and min(lock.rollback_modes) >= savepoint:
                lock.is_release_sent = True
                with contextlib.suppress(CommandError, TryAgainError):  # It has ended either way.
                    yield ("UNLOCK", lock.id, "ORPHAN")
                protocol.remove_lock(lock)
        return (yield command)
    finally:
        transaction.is_reverting_adoptions = False
        protocol.wake_waiters(transaction.begin_waiters)


def check_begun(transaction: TransactionState) -> Steps[None]:
    yield from wait_for_begin(transaction)
    if transaction.begin_error is not None:
        raise copy.copy(transaction.begin_error)


def check_active(transaction: TransactionState | None) -> Steps[None]:
    """Precedes each command of `transaction`, which would otherwise run in another one."""
    if transaction is not None:
        yield from check_begun(transaction)
        if transaction.has_ended:
            raise CommandError(f"transaction {transaction.id} has ended")


def run_query(decode_reply: Callable[[Any], Result], *arguments: Argument) -> Call[Result]:
    def make_steps(_protocol: Protocol, _call: Call[Result]) -> Steps[Result]:
        return decode_reply((yield arguments))

    return Call(make_steps)


def run_command(*arguments: Argument, transaction: TransactionState | None = None,
                timeout: float | None = None) -> Call[None]:
    def make_steps(_protocol: Protocol, _call: Call[None]) -> Steps[None]:
        yield from check_active(transaction)
        yield arguments

    return Call(make_steps, timeout=timeout)


def open_session(name: str, lockspace: str) -> Call[None]:
    def make_steps(_protocol: Protocol, _call: Call[None]) -> Steps[None]:
        yield ("HELLO", 3, "SETNAME", name)
        yield ("SELECT", 0 if lockspace == DEFAULT_LOCKSPACE else lockspace)  # For any release.
        yield ("CLIENT", "CAUSES")
        # This client never reconnects, and a failed request raises before the caller can write.
        yield ("DISK.UNGUARDED",)

    return Call(make_steps)


def write_disk(offset: int, data: bytes) -> Call[None]:
    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        protocol.write_count += 1
        yield ("DISK.WRITE", offset, data)

    return Call(make_steps)


def locate_resource(name: str | bytes) -> Call[Location]:
    return run_query(lambda reply: Location(reply[0], None if reply[1] < 0 else reply[1]),
                     "LOCATE", name)


def get_info() -> Call[dict[str, str]]:
    def parse_fields(reply: bytes) -> dict[str, str]:
        return dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)

    return run_query(parse_fields, "INFO")


def check_lease() -> Call[bool]:
    def make_steps(protocol: Protocol, _call: Call[bool]) -> Steps[bool]:
        with contextlib.suppress(InterlockError):
            while not protocol.has_valid_lease():
                query_time = read_lease_clock()
                remaining_ms = yield ("LEASE",)
                if remaining_ms == 0:
                    break
                protocol.lease_expiry = query_time + remaining_ms / 1000
        return protocol.has_valid_lease()

    return Call(make_steps, timeout=LEASE_QUERY_TIMEOUT,
                get_timeout_result=Protocol.has_valid_lease)


def wait_for_notice(timeout: float | None) -> Call[NoticeState | None]:
    def make_steps(protocol: Protocol, call: Call[NoticeState | None]) -> Steps[NoticeState | None]:
        while not protocol.notices:
            if protocol.close_reason is not None:
                raise ConnectionClosedError(protocol.close_reason)
            yield protocol.notice_waiters
        key, notice = protocol.notices.popitem(last=False)
        call.undo = lambda: _restore_notice(key, notice)
        return notice

    return Call(make_steps, timeout=timeout)


def _restore_notice(key: object, notice: NoticeState) -> Call[None]:
    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        protocol.notices[key] = notice
        protocol.notices.move_to_end(key, last=False)
        protocol.wake_waiters(protocol.notice_waiters)
        yield from ()

    return Call(make_steps)


def begin_transaction(join_id: str | None, victim_cost: int, owner: int = NO_OWNER,
                      timeout: float | None = None) -> Call[TransactionState]:
    """After `timeout` it continues in the background, and later calls raise its error."""
    if not (isinstance(victim_cost, int) and 0 <= victim_cost < 1 << 32):
        raise CommandError(f"victim_cost={victim_cost!r} is not an integer from 0 to 2^32 - 1")
    transaction = TransactionState()
    transaction.owner = owner

    def make_steps(protocol: Protocol, _call: Call[TransactionState]) -> Steps[TransactionState]:
        try:
            previous = protocol.transaction
            if previous is not None and not previous.has_ended:
                raise CommandError(f"transaction {previous.id} has not ended")
            _add_transaction(protocol, call, transaction)
            if previous is not None:
                yield from wait_for_begin(previous)  # Its TXN.END waits there too, and is first.
            if join_id is not None:
                yield ("TXN.JOIN", join_id)
            if victim_cost != 0:
                yield ("TXN.COST", victim_cost)
            if owner != NO_OWNER:
                protocol.send_command(("TXN.OWNER", owner))
            try:
                transaction.id = join_id.lower() if join_id else (yield ("TXN.BEGIN",)).decode()
            except TryAgainError:
                # The node keeps its transaction for the next attempt.
                if owner != NO_OWNER:
                    protocol.send_command(("TXN.OWNER", NO_OWNER))
                if victim_cost != 0:
                    yield ("TXN.COST", 0)
                raise
            if transaction.owner != owner:
                protocol.send_command(("TXN.OWNER", transaction.owner))
        except Exception as error:
            transaction.begin_error = copy.copy(error)
            # The end of a transaction that is in use reports the loss of the client's locks.
            if not (call.is_done and isinstance(error, (FencedError, ConnectionClosedError))):
                transaction.has_ended = True
            raise
        finally:
            transaction.is_beginning = False
            protocol.wake_waiters(transaction.begin_waiters)
        return transaction

    def get_timeout_result(_protocol: Protocol) -> TransactionState:
        call.is_cancellable = False
        return transaction

    def prepare_command(latest: TransactionState | None) -> bytes | None:
        if latest is not None and not latest.has_ended:
            return None
        return encode_command("TXN.OWNER", owner) + BEGIN_COMMAND

    def make_begun_transaction(reply: tuple[bytes, ...]) -> TransactionState:
        begun_transaction = TransactionState(reply[0].decode(), is_beginning=False)
        begun_transaction.owner = owner
        return begun_transaction

    fast_path = None if join_id is not None or victim_cost != 0 or owner == NO_OWNER else FastPath(
        prepare_command, BEGIN_PATTERN, make_begun_transaction, _add_transaction)
    call: Call[TransactionState] = Call(make_steps, timeout=timeout, fast_path=fast_path,
                                        get_timeout_result=get_timeout_result)
    return call


def _add_transaction(protocol: Protocol, call: Call[TransactionState],
                     transaction: TransactionState) -> None:
    protocol.transaction = transaction
    transaction.initial_write_count = protocol.write_count
    call.undo = lambda: end_transaction(transaction)


def get_transaction_id(transaction: TransactionState) -> Call[str]:
    def make_steps(_protocol: Protocol, _call: Call[str]) -> Steps[str]:
        yield from check_begun(transaction)
        return transaction.id

    return Call(make_steps)


def end_transaction(transaction: TransactionState, has_failed: bool = False,
                    orphan: bool = False, is_block_exit: bool = False) -> Call[None]:
    if is_block_exit and transaction.unrefused_prepare_count != 0:
        orphan = True
        transaction.is_left_prepared |= not transaction.has_ended
    is_prepared = False

    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        if not transaction.has_ended or is_prepared:
            transaction.has_ended = True
            yield from wait_for_begin(transaction)
            options = protocol.get_release_options(transaction, has_failed, orphan)
            yield from send_release(send_bulk_release(protocol, transaction, ("TXN.END", *options)),
                                    lambda: remove_locks(protocol), is_block_exit)

    def prepare_command(_latest: TransactionState | None) -> bytes | None:
        nonlocal is_prepared
        is_prepared = not transaction.has_ended
        transaction.has_ended = True
        return END_COMMAND if is_prepared and not transaction.has_undelivered_adoption() else None

    def remove_locks(protocol: Protocol) -> None:
        for resource in list(transaction.resources.values()):
            for lock in list(resource.locks):
                protocol.remove_lock(lock)

    def make_exit_command(protocol: Protocol) -> tuple[Argument, ...] | None:
        if transaction.has_ended or transaction.has_undelivered_adoption():
            return None
        transaction.has_ended = True
        return ("TXN.END", *protocol.get_release_options(transaction, has_failed, orphan))

    fast_path = None if has_failed or orphan else FastPath(
        prepare_command, INTEGER_PATTERN, lambda reply: None,
        lambda protocol, call, result: remove_locks(protocol))
    return Call(make_steps, is_cancellable=False, fast_path=fast_path,
                make_exit_command=make_exit_command)
