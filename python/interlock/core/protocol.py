"""The state machine of one connection."""

import time
from collections import OrderedDict, deque
from typing import Any

from interlock.core.call import Call, Steps
from interlock.core.resp import ENCODING_ERRORS, Argument, MessageParser, Push, encode_command
from interlock.core.state import BlockState, LockState, TransactionState, Waiters
from interlock.errors import (
    CancelledError,
    ConnectionClosedError,
    FencedError,
    InterlockError,
    create_error,
)
from interlock.modes import Mode, parse_optional_mode
from interlock.notices import AbortNotice, FencedNotice

# The tuple is a lock and the mode that it blocks.
NoticeState = tuple[LockState, Mode] | AbortNotice | FencedNotice


def read_lease_clock() -> float:
    """Returns seconds on a clock that also advances while the host is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Protocol:
    """Runs calls, turns their steps into `output`, and resumes them on input.

    No call starts while an abandoned one is being reverted, so no call can observe its effect.
    Not thread-safe, and not reentrant.
    """

    def __init__(self) -> None:
        self.output = bytearray()
        self.locks: dict[int, LockState] = {}
        self.transaction: TransactionState | None = None
        # Unread notices in arrival order. The keys bound them to one per held lock and mode.
        self.notices: OrderedDict[object, NoticeState] = OrderedDict()
        self.notice_waiters: Waiters = {}
        self.lease_expiry = 0.0
        self.write_count = 0
        self.close_reason: str | None = None
        self._running_call_count = 0
        self._parser = MessageParser()
        self._calls_awaiting_replies: deque[Call[Any] | None] = deque()
        self._reverting_calls: set[Call[Any]] = set()
        self._deferred_calls: Waiters = {}

    def is_idle(self) -> bool:
        return self._running_call_count == 0 and not self._parser.has_partial_message()

    def has_valid_lease(self) -> bool:
        return read_lease_clock() < self.lease_expiry

    def get_release_options(self, block: BlockState, has_failed: bool, orphan: bool) -> list[str]:
        """A block that raises after a disk write may have left an update incomplete."""
        has_written = self.write_count > block.initial_write_count
        flags = {"INVALIDATE": has_failed and has_written, "ORPHAN": orphan}
        return [keyword for keyword, is_set in flags.items() if is_set]

    def start_call(self, call: Call[Any]) -> None:
        if not call.is_abandoned:
            self._run_call(call, self._make_deferrable_steps(call) if call.is_deferrable
                           else call.make_steps(self, call))

    def send_command(self, command: tuple[Argument, ...]) -> None:
        """For a command whose reply is ignored."""
        if self.close_reason is None:
            self._running_call_count += 1
            self.output += encode_command(*command)
            self._calls_awaiting_replies.append(None)

    def send_lock_owner(self, lock: LockState) -> None:
        if lock.sent_owner != lock.owner:
            lock.sent_owner = lock.owner
            self.send_command(("LOCK.OWNER", lock.id, lock.owner))

    def find_revert_waiters(self) -> Waiters | None:
        """Returns the Waiters to wait among while an abandoned call is being reverted."""
        return self._deferred_calls if self._reverting_calls else None

    def wait_for_reverts(self) -> Steps[None]:
        if self._reverting_calls:
            yield self._deferred_calls

    def expire_call(self, call: Call[Any]) -> None:
        if not call.is_done:
            call.is_expired = True
            try:
                call.set_outcome(call.get_timeout_result(self))
            except InterlockError as error:
                call.set_outcome(None, error)
            self.abandon_call(call)

    def abandon_call(self, call: Call[Any]) -> None:
        if call.is_abandoned or not call.is_cancellable:
            return
        call.is_abandoned = True
        self._reverting_calls.add(call)
        if call.waiters is not None:
            call.waiters.pop(call, None)
        if call.waiters is not None or call.steps is None:  # Otherwise it awaits a reply.
            self._end_call(call)

    def wake_waiters(self, waiters: Waiters) -> None:
        for call in list(waiters):
            if call in waiters:
                del waiters[call]
                self._resume_call(call, None)

    def receive_data(self, data: bytes) -> None:
        """Raises an Exception if `data` violates the protocol."""
        for message in self._parser.parse_messages(data):
            if self.close_reason is not None:
                return
            if isinstance(message, Push):
                self._handle_push(message)
            elif self._calls_awaiting_replies:
                self._dispatch_reply(message)
            else:
                raise ValueError(f"the node sent a reply to no command: {message}")

    def close(self, reason: str) -> None:
        """Ends every call. The owner must then close the socket."""
        if self.close_reason is None:
            self.close_reason = f"the connection has ended: {reason}"
            error = ConnectionClosedError(self.close_reason)
            self._lose_locks(error)
            while self._calls_awaiting_replies:
                self._dispatch_reply(error)
            self.wake_waiters(self.notice_waiters)

    def add_lock(self, lock: LockState) -> LockState:
        self.locks[lock.id] = lock
        lock.initial_write_count = self.write_count
        if lock.transaction is not None:
            lock.transaction.get_resource(lock.name, lock.key_range).locks.add(lock)
            lock.rollback_modes[lock.transaction.latest_savepoint] = None
        return lock

    def remove_lock(self, lock: LockState) -> None:
        error = lock.request.error or CancelledError(f"lock {lock.id} was released")
        self._end_request(lock, None, error)

    def apply_rollback(self, lock_id: int, mode_name: bytes | None) -> None:
        if lock := self.locks.get(lock_id):
            lock.mode, lock.request.exchange_mode = parse_optional_mode(mode_name), None
            if lock.mode is None:
                self.remove_lock(lock)

    def _make_deferrable_steps(self, call: Call[Any]) -> Steps[Any]:
        yield from self.wait_for_reverts()
        return (yield from call.make_steps(self, call))

    def _run_call(self, call: Call[Any], steps: Steps[Any]) -> None:
        call.steps = steps
        self._running_call_count += 1
        self._resume_call(call, None)

    def _dispatch_reply(self, reply: Any) -> None:
        if call := self._calls_awaiting_replies.popleft():
            self._resume_call(call, reply)
        else:
            self._running_call_count -= 1

    def _resume_call(self, call: Call[Any], reply: Any) -> None:
        steps, call.waiters = call.steps, None
        assert steps is not None
        try:
            step = steps.throw(reply) if isinstance(reply, Exception) else steps.send(reply)
            if not call.is_abandoned:
                if not isinstance(step, tuple):
                    call.waiters = step
                    step[call] = None
                elif self.close_reason is None:
                    try:
                        self.output += encode_command(*step)
                    except ENCODING_ERRORS as error:
                        self._resume_call(call, error)  # Its steps undo what they have changed.
                    else:
                        self._calls_awaiting_replies.append(call)
                else:
                    self._resume_call(call, ConnectionClosedError(self.close_reason))
                return
        except StopIteration as stop:
            call.set_outcome(stop.value)
        except Exception as error:
            call.set_outcome(None, error)
        self._end_call(call)

    def _end_call(self, call: Call[Any]) -> None:
        steps, call.steps, call.waiters = call.steps, None, None
        undo = call.undo() if call.is_abandoned else None
        if undo is not None:
            undo.delivery = call.delivery
            self._reverting_calls.remove(call)
            self._reverting_calls.add(undo)
        if steps is not None:
            self._running_call_count -= 1
            steps.close()
        if undo is not None:
            self._run_call(undo, undo.make_steps(self, undo))
        elif call in self._reverting_calls:
            self._reverting_calls.remove(call)
            call.delivery.is_complete = True
            while self._deferred_calls and not self._reverting_calls:
                deferred_call = next(iter(self._deferred_calls))
                del self._deferred_calls[deferred_call]
                self._resume_call(deferred_call, None)
            self.wake_waiters(call.delivery.waiters)

    def _handle_push(self, push: Push) -> None:
        match push:
            case (b"queued", [lock_id, _]):
                self.locks[lock_id].request.is_queued = True
                self.wake_waiters(self.locks[lock_id].waiters)
            case (b"granted", [lock_id, mode_name]):
                self.send_lock_owner(self.locks[lock_id])
                self._end_request(self.locks[lock_id], Mode(mode_name.decode()), None)
            case (b"failed", [lock_id, code, *causes]):
                lock = self.locks[lock_id]
                message = f"the request for {lock.name!r} ended with {code.decode()}"
                message = ": ".join([*map(bytes.decode, causes), message])
                self._end_request(lock, lock.mode, create_error(code.decode(), message))
            case (b"blocking", [lock_id, mode_name]) if lock_id in self.locks:
                mode = Mode(mode_name.decode())
                self._add_notice((lock_id, mode), (self.locks[lock_id], mode))
            case (b"rolled_back", [lock_id, mode_name]):
                self.apply_rollback(lock_id, mode_name)
            case (b"abort", [transaction_id]):
                notice = AbortNotice(transaction_id.decode())
                self._add_notice(notice, notice)
            case (b"terminated", [reason]):
                self.close(reason.decode())
            case (b"fenced", _):
                self._lose_locks(FencedError("the node lost its membership"))
                self._add_notice("fenced", FencedNotice())

    def _add_notice(self, key: object, notice: NoticeState) -> None:
        self.notices[key] = notice
        self.wake_waiters(self.notice_waiters)

    def _end_request(self, lock: LockState, mode: Mode | None,
                     error: InterlockError | None) -> None:
        lock.end_request(mode, error)
        if mode is None:
            self.locks.pop(lock.id, None)
            if lock.transaction is not None:
                lock.transaction.get_resource(lock.name, lock.key_range).locks.discard(lock)
                lock.transaction.discard_unused_resource(lock.name, lock.key_range)
            if self.notices:
                for blocked_mode in Mode:
                    self.notices.pop((lock.id, blocked_mode), None)
        self.wake_waiters(lock.waiters)

    def _lose_locks(self, error: InterlockError) -> None:
        """Keeps the entries, so that a later release reports the loss."""
        self.lease_expiry = 0.0
        for lock in list(self.locks.values()):
            lock.end_request(None, error)
            self.wake_waiters(lock.waiters)
