"""One round trip that the caller makes itself, while the client's thread stays asleep.

A signal handler can suspend or abort the caller between any two statements, and can use the client
meanwhile. So the caller holds no mutex and does not change the Protocol. It only logs its system
calls, and the client's thread can take over at any time. See journal/python-client.md.
"""

from __future__ import annotations

import itertools
import os
import select
import socket
import time
from collections.abc import Callable
from typing import Any

from interlock.channel import RECEIVE_SIZE, Channel
from interlock.core.call import Call, FastPath
from interlock.core.state import TransactionState
from interlock.event_descriptor import EVENT_INCREMENT, EventDescriptor

# After either limit, the client's thread continues the call.
REPLY_TIMEOUT_MS = 10
MAX_SYSTEM_CALL_COUNT = 8
# The completed exchanges that the client's thread may have yet to apply.
MAX_CHAIN_LENGTH = 256
# Bounds the wait for a system call, whose exception can run a finalizer that awaits the waiter.
MAX_TAKEOVER_POLL_COUNT = 50_000
TAKEOVER_POLL_INTERVAL = 0.0001


class _RevokedError(Exception):
    """The exchange may make no further system call."""


class ExchangeSlot:
    """The right to use an idle socket. Thread-safe and reentrant."""

    def __init__(self, transaction: TransactionState | None, index: int = 0) -> None:
        self.transaction = transaction  # Protocol.transaction, once the earlier exchanges apply.
        self.index = index  # In its chain.
        self._owners: list[DirectExchange | None] = []

    def is_free(self) -> bool:
        return not self._owners

    def claim_socket(self, exchange: DirectExchange | None) -> DirectExchange | None:
        """Returns the argument of the first call. None stands for the client's thread."""
        self._owners.append(exchange)
        return self._owners[0]

    def take_over_chain(self) -> None:
        """For the client's thread: ends the exchanges that have started with this slot."""
        slot = self
        while exchange := slot.claim_socket(None):
            exchange.update_protocol()
            slot = exchange.next_slot


class DirectExchange:
    """Runs the FastPath of `call`. It must have claimed `slot`."""

    def __init__(self, channel: Channel, takeover_event: EventDescriptor, call: Call[Any],
                 fast_path: FastPath, slot: ExchangeSlot) -> None:
        self.next_slot = ExchangeSlot(slot.transaction, slot.index + 1)
        self._channel, self._call, self._fast_path = channel, call, fast_path
        self._takeover_event = takeover_event  # It may also be set for an earlier exchange.
        self._permits = itertools.repeat(True, MAX_SYSTEM_CALL_COUNT)
        self._log: list[Any] = []  # The result of each system call.
        self._outcomes: list[tuple[Any] | None] = []  # The first counts. None is a takeover.

    def try_complete_call(self, thread_poller: select.epoll) -> bool:
        """For the caller. Unless it returns True, the client's thread must be woken."""
        try:
            reply = self._exchange_bytes(thread_poller)
        except (_RevokedError, BlockingIOError, BrokenPipeError, ConnectionResetError):
            return False
        if reply is None:
            return False
        result = self._fast_path.make_result(reply)
        if type(result) is TransactionState:
            self.next_slot.transaction = result
        self._outcomes.append((result,))
        if self._outcomes[0] is None:
            return False
        self._call.set_outcome(result)
        return True

    def update_protocol(self) -> None:
        """For the client's thread: applies the outcome, or else continues the call from the log."""
        protocol = self._channel.protocol
        self._outcomes.append(None)
        if outcome := self._outcomes[0]:
            self._fast_path.apply_result(protocol, self._call, *outcome)
            return
        os.write(self._takeover_event.value, EVENT_INCREMENT)
        if not self._revoke_permits():
            protocol.close("a system call of another thread did not return")
        protocol.start_call(self._call)
        del protocol.output[:sum(size for size in self._log if isinstance(size, int))]
        self._channel.dispatch_input(b"".join(data for data in self._log
                                              if isinstance(data, bytes)))

    def _revoke_permits(self) -> bool:
        """Returns whether every system call that has started is in the log."""
        started_count = MAX_SYSTEM_CALL_COUNT - sum(self._permits)
        for _ in range(MAX_TAKEOVER_POLL_COUNT):
            if len(self._log) >= started_count:
                return True
            time.sleep(TAKEOVER_POLL_INTERVAL)
        return False

    def _exchange_bytes(self, thread_poller: select.epoll) -> tuple[bytes, ...] | None:
        """Returns the groups of the expected reply, or None after any other input."""
        output = self._fast_path.prepare_command(self.next_slot.transaction)
        connection, poller = self._channel.socket, select.poll()
        descriptor = connection.fileno()
        if output is None or descriptor < 0:
            return None
        data = b""
        self._run_system_call(thread_poller.modify, descriptor, 0)
        self._run_system_call(connection.send, output, socket.MSG_NOSIGNAL)
        poller.register(descriptor, select.POLLIN)
        poller.register(self._takeover_event.value, select.POLLIN)
        while not self._outcomes and (events := dict(poller.poll(REPLY_TIMEOUT_MS))):
            if descriptor not in events:
                self._takeover_event.clear_readable()
                continue
            data += self._run_system_call(connection.recv, RECEIVE_SIZE)
            match = self._fast_path.reply_pattern.fullmatch(data)
            if match is None:
                break
            if None not in (groups := match.groups()):
                self._run_system_call(thread_poller.modify, descriptor, select.EPOLLIN)
                return groups
        return None

    def _run_system_call(self, function: Callable[..., Any], *arguments: object) -> Any:
        """`function` is written in C, and does not block."""
        index = len(self._log)
        try:
            # One call of C code takes a permit, calls and logs, so no signal handler runs between.
            self._log.extend(
                itertools.starmap(function, itertools.compress([arguments], self._permits)))
        except BaseException:
            self._log.append(None)
            raise
        if len(self._log) == index:
            raise _RevokedError
        return self._log[index]
