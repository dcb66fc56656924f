"""The calls on locks. Every request is sent with ASYNC, so a wait never blocks the connection."""

from __future__ import annotations

import contextlib
import functools
import itertools
import math
import re
from typing import NamedTuple, NoReturn

from interlock.core.call import Call, FastPath, Steps
from interlock.core.client_calls import (
    check_active,
    check_lease,
    run_command,
    run_query,
    send_bulk_release,
    send_release,
)
from interlock.core.protocol import Protocol
from interlock.core.request_order import (
    await_grant,
    begin_request,
    can_lower_mode,
    confirm_exchange,
    prepare_undo,
    send_request,
    wait_to_convert,
    wait_to_hold,
)
from interlock.core.resp import Argument, encode_command
from interlock.core.state import (
    NO_OWNER,
    Conversion,
    Delivery,
    LockState,
    RequestState,
    TransactionState,
)
from interlock.errors import CommandError, InterlockError, LockTimeoutError, UnacknowledgedError
from interlock.key_range import KeyRange, encode_range
from interlock.modes import Mode, intersect_modes, is_at_least, parse_optional_mode

# Seconds by which the node's answer may be late. A node that is paused reports no timeout.
ANSWER_GRACE_PERIOD = 0.5
# Seconds for which the caller, which nothing can cancel by then, awaits the end of an exchange.
EXCHANGE_TIMEOUT = 0.1
# A lock ID, and then the push that grants its mode.
GRANT_PATTERN = re.compile(rb":(\d+)\r\n(?:>3\r\n\$7\r\ngranted\r\n:\1\r\n\$2\r\n(..)\r\n)?")
OK_PATTERN = re.compile(rb"\+(OK)\r\n")
MODES_BY_NAME = {mode.encode(): mode for mode in Mode}

HoldResult = tuple[LockState, Mode | None]


class Request(NamedTuple):
    mode: Mode | str
    no_wait: bool
    timeout: float | None
    persistent: bool
    fail_if_retained: bool
    key_range: KeyRange | None = None
    adopt_orphan: bool = False

    @classmethod
    def create_adoption(cls, mode: Mode | str, key_range: KeyRange | None) -> "Request":
        return cls(mode, no_wait=False, timeout=None, persistent=False, fail_if_retained=False,
                   key_range=key_range, adopt_orphan=True)

    def parse_mode(self) -> Mode:
        try:
            return Mode(self.mode)
        except ValueError as error:
            raise CommandError(f"mode: {error}") from None

    def encode_arguments(self) -> list[Argument]:
        arguments: list[Argument] = [self.mode, "ASYNC"]
        arguments += itertools.compress(
            ("NOWAIT", "PERSISTENT", "FAILRETAINED", "ADOPT"),
            (self.no_wait, self.persistent, self.fail_if_retained, self.adopt_orphan))
        if self.timeout is not None:
            if not 0 <= self.timeout < math.inf:
                raise ValueError(
                    f"timeout must be a finite, non-negative number, got {self.timeout}")
            arguments += ["TIMEOUT", math.ceil(self.timeout * 1000)]
        if self.key_range is not None:
            arguments += encode_range(self.key_range)
        return arguments

    def get_call_timeout(self) -> float | None:
        return None if self.timeout is None else self.timeout + ANSWER_GRACE_PERIOD

    def raise_timeout(self, _protocol: Protocol) -> NoReturn:
        raise LockTimeoutError(f"the node did not answer within timeout={self.timeout} s")


class _LockAcquisition:
    """The state of request_lock(). Closures would add 20 objects to each garbage collection."""

    delivery: Delivery  # Of the call, a reference to which would be cyclic.

    def __init__(self, name: str | bytes, request: Request, transaction: TransactionState | None,
                 owner: int, awaits_grant: bool) -> None:
        self._name, self._key_range, self._transaction = name, request.key_range, transaction
        self._owner, self._awaits_grant = owner, awaits_grant
        self._sent_owner = owner if awaits_grant else NO_OWNER
        self._is_adoption = request.adopt_orphan
        owner_arguments: list[Argument] = [] if transaction else ["OWNER", self._sent_owner]
        self._command = ("LOCK", name, *request.encode_arguments(), *owner_arguments)

    def make_steps(self, protocol: Protocol, call: Call[LockState]) -> Steps[LockState]:
        transaction = self._transaction
        yield from check_active(transaction)
        if transaction and self._is_adoption:
            if not transaction.has_undelivered_adoption():
                transaction.adoptions.clear()
            transaction.adoptions[call.delivery] = None
        lock = yield from send_request(protocol, transaction, self._name, self._key_range,
                                       self._command,
                                       functools.partial(self._add_requested_lock, protocol, call))
        if self._awaits_grant:
            yield from await_grant(protocol, lock)
        return lock

    def prepare_command(self, _latest: TransactionState | None) -> bytes | None:
        if self._transaction and self._transaction.has_ended:
            return None
        return encode_command(*self._command)

    def make_granted_lock(self, reply: tuple[bytes, ...]) -> LockState:
        return self._create_lock(int(reply[0]), RequestState(self.delivery, is_pending=False),
                                 MODES_BY_NAME[reply[1]])

    def add_lock(self, protocol: Protocol, call: Call[LockState], lock: LockState) -> None:
        protocol.add_lock(lock)
        call.undo = (prepare_undo(lock, functools.partial(release_lock, orphan=True))
                     if self._is_adoption else prepare_undo(lock, release_lock))

    def _create_lock(self, lock_id: int, request: RequestState, mode: Mode | None) -> LockState:
        lock = LockState(lock_id, self._name, self._transaction, request, mode, self._key_range)
        lock.owner, lock.sent_owner = self._owner, self._sent_owner
        return lock

    def _add_requested_lock(self, protocol: Protocol, call: Call[LockState],
                            lock_id: int) -> LockState:
        lock = self._create_lock(lock_id, RequestState(call.delivery), None)
        self.add_lock(protocol, call, lock)
        if self._transaction and self._is_adoption:
            self._transaction.adoptions[call.delivery] = lock
        return lock


def request_lock(name: str | bytes, request: Request, transaction: TransactionState | None,
                 owner: int = NO_OWNER, *, awaits_grant: bool) -> Call[LockState]:
    """`owner` is for a lock outside any transaction."""
    acquisition = _LockAcquisition(name, request, transaction, owner, awaits_grant)
    fast_path = None if not awaits_grant or request.adopt_orphan else FastPath(
        acquisition.prepare_command, GRANT_PATTERN, acquisition.make_granted_lock,
        acquisition.add_lock)
    call = Call(acquisition.make_steps, timeout=request.get_call_timeout(),
                get_timeout_result=request.raise_timeout, fast_path=fast_path)
    acquisition.delivery = call.delivery
    return call


def request_conversion(lock: LockState, request: Request, *, awaits_grant: bool) -> Call[None]:
    conversion = Conversion(request.parse_mode())
    # Any conversion can be between CW and PR, once the node has run an earlier rollback.
    options = [*request.encode_arguments()[1:], "KEEP"]

    def make_steps(protocol: Protocol, call: Call[None]) -> Steps[None]:
        conversion.lowers_mode = can_lower_mode(lock, conversion.mode)
        conversion.cannot_fail = conversion.lowers_mode and not request.persistent
        lock.conversions.append(conversion)
        try:
            yield from wait_to_convert(protocol, lock, conversion)
            # A TIMEOUT would end only the wait for the acknowledgement of a down-conversion.
            sent_options: list[Argument] = ["ASYNC"] if conversion.cannot_fail else options
            yield ("CONVERT", lock.id, conversion.mode, *sent_options)
            begin_request(protocol, lock, call, conversion.mode)
        finally:
            lock.conversions.remove(conversion)
            protocol.wake_waiters(lock.waiters)
        if awaits_grant:
            yield from await_grant(protocol, lock)

    def get_timeout_result(protocol: Protocol) -> None:
        if not conversion.lowers_mode:
            request.raise_timeout(protocol)
        if not conversion.cannot_fail:
            raise UnacknowledgedError(f"the node did not answer within timeout={request.timeout} s,"
                                      f" and may have lowered lock {lock.id}")
        call.is_cancellable = False

    call: Call[None] = Call(make_steps, timeout=request.get_call_timeout(),
                            get_timeout_result=get_timeout_result, is_deferrable=False)
    return call


def finish_exchange(lock: LockState) -> Call[None] | None:
    """Follows each report of a grant. Returns the call that ends the prior mode, if one is due."""
    def make_steps(_protocol: Protocol, _call: Call[None]) -> Steps[None]:
        if lock.request is request and request.delivery.is_complete and lock.accept_exchange():
            with contextlib.suppress(InterlockError):  # The grant was the outcome.
                yield ("LOCK.CONFIRM", lock.id)

    request = lock.request
    if lock.get_unreported_mode() is None:
        return None
    return Call(make_steps, timeout=EXCHANGE_TIMEOUT, is_cancellable=False, is_deferrable=False)


def hold_at_least(name: str | bytes, request: Request,
                  transaction: TransactionState) -> Call[HoldResult]:
    command = ("LOCK.ATLEAST", name, *request.encode_arguments())

    def make_steps(protocol: Protocol, call: Call[HoldResult]) -> Steps[HoldResult]:
        def record_hold(reply: tuple[int, bytes | None, bytes]) -> HoldResult:
            lock_id, prior_mode = reply[0], parse_optional_mode(reply[1])
            if lock := protocol.locks.get(lock_id):
                begin_request(protocol, lock, call, Mode(reply[2].decode()))
                savepoint = transaction.latest_savepoint
                lock.rollback_modes[savepoint] = intersect_modes(
                    prior_mode, lock.rollback_modes.get(savepoint, prior_mode))
                return lock, prior_mode
            new_lock = protocol.add_lock(LockState(
                lock_id, name, transaction, RequestState(call.delivery), None, request.key_range))
            call.undo = prepare_undo(new_lock, release_lock)
            return new_lock, prior_mode

        yield from check_active(transaction)
        locks = yield from wait_to_hold(protocol, call, transaction, name, request.key_range,
                                        request.no_wait)
        if any(lock.get_unreported_mode() for lock in locks):
            lease_call = check_lease()
            yield from lease_call.make_steps(protocol, lease_call)
            locks = yield from wait_to_hold(protocol, call, transaction, name, request.key_range,
                                            request.no_wait)
        yield from check_active(transaction)
        for lock in locks:
            # A command would end the prior mode, and could then fail without reporting that.
            mode = lock.get_unreported_mode()
            if (mode and lock.request.delivery.is_complete and lock.get_held_mode() == lock.mode
                    and protocol.has_valid_lease()):
                if request.persistent or not is_at_least(mode, request.parse_mode()):
                    raise CommandError(f"lock {lock.id} already has a pending request")
                return lock, mode
        for lock in locks:
            lock.request.is_reused = True
            confirm_exchange(protocol, lock)
        hold = yield from send_request(protocol, transaction, name, request.key_range, command,
                                       record_hold)
        yield from await_grant(protocol, hold[0])
        return hold

    return Call(make_steps, timeout=request.get_call_timeout(),
                get_timeout_result=request.raise_timeout)


def wait_for_grant(lock: LockState, timeout: float | None) -> Call[bool]:
    def make_steps(protocol: Protocol, _call: Call[bool]) -> Steps[bool]:
        yield from await_grant(protocol, lock)
        return True

    return Call(make_steps, timeout=timeout, get_timeout_result=lambda protocol: False)


def wait_until_queued(lock: LockState) -> Call[bool]:
    def make_steps(_protocol: Protocol, _call: Call[bool]) -> Steps[bool]:
        while lock.request.is_pending and not lock.request.is_queued:
            yield lock.waiters
        return lock.request.is_pending

    return Call(make_steps)


def get_value(lock: LockState) -> Call[bytes | None]:
    return run_query(lambda reply: None if reply is None else bytes(reply), "VALUE.GET", lock.id)


def set_value(lock: LockState, value: bytes) -> Call[None]:
    call = run_command("VALUE.SET", lock.id, value)
    call.make_exit_command = lambda protocol: ("VALUE.SET", lock.id, value)
    return call


def _keep_lock(_protocol: Protocol, _call: Call[None]) -> Steps[None]:
    """A prepared lock stays with its transaction, whose end or orphaning covers all its locks."""
    yield from ()


def release_lock(lock: LockState, has_failed: bool = False, orphan: bool = False,
                 is_block_exit: bool = False) -> Call[None]:
    if is_block_exit and lock.may_be_prepared():
        return Call(_keep_lock, is_cancellable=False)

    def make_command(protocol: Protocol) -> tuple[Argument, ...]:
        lock.is_release_sent = True
        return ("UNLOCK", lock.id, *protocol.get_release_options(lock, has_failed, orphan))

    def send_command(protocol: Protocol) -> Steps[None]:
        # The node refuses the ID if the request has just failed, or it was released already.
        with contextlib.suppress(CommandError):
            yield make_command(protocol)

    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        if lock.id in protocol.locks:
            yield from send_release(send_command(protocol), lambda: protocol.remove_lock(lock),
                                    is_block_exit)

    def prepare_command(_latest: TransactionState | None) -> bytes | None:
        if lock.get_held_mode() is None:
            return None
        lock.is_release_sent = True
        return encode_command("UNLOCK", lock.id)

    fast_path = None if has_failed or orphan else FastPath(
        prepare_command, OK_PATTERN, lambda reply: None,
        lambda protocol, call, result: protocol.remove_lock(lock))
    return Call(make_steps, is_cancellable=False, fast_path=fast_path,
                make_exit_command=make_command)


def create_savepoint(transaction: TransactionState) -> Call[int]:
    def make_steps(_protocol: Protocol, _call: Call[int]) -> Steps[int]:
        yield from check_active(transaction)
        transaction.latest_savepoint = int((yield ("TXN.SAVEPOINT",)))
        return transaction.latest_savepoint

    return Call(make_steps)


def roll_back_to(transaction: TransactionState, savepoint: int,
                 invalidate_value: bool) -> Call[None]:
    if not isinstance(savepoint, int):
        raise CommandError(f"savepoint={savepoint!r} is not an integer")

    def make_steps(protocol: Protocol, _call: Call[None]) -> Steps[None]:
        options = ["INVALIDATE"] if invalidate_value else []
        transaction.rollback_savepoints.append(savepoint)
        try:
            yield from protocol.wait_for_reverts()
            yield from check_active(transaction)
            for lock_id, mode_name in (yield from send_bulk_release(
                    protocol, transaction, ("TXN.ROLLBACK", savepoint, *options), savepoint)):
                protocol.apply_rollback(lock_id, mode_name)
        finally:
            transaction.rollback_savepoints.remove(savepoint)

    return Call(make_steps, is_cancellable=False, is_deferrable=False)
