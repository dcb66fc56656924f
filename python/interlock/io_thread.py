"""The thread that runs the protocol of a blocking client."""

import atexit
import os
import signal
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

from interlock.channel import Channel
from interlock.core.call import Call
from interlock.core.protocol import Protocol
from interlock.direct_exchange import MAX_CHAIN_LENGTH, DirectExchange, ExchangeSlot
from interlock.event_descriptor import EVENT_INCREMENT, EventDescriptor
from interlock.exit_commands import EXIT_COMMAND_TIMEOUT
from interlock.interrupts import protect_entry
from interlock.poller import EpollPoller, create_poller

Task = Callable[[Protocol], object]

CLOSE_REASON = "the client was closed"
FINALIZER_POLL_INTERVAL = 0.001  # Seconds.


class IoThread:
    """Owns a Channel until its connection ends.

    No signal handler runs on this thread, so nothing interrupts a change of the protocol's state.
    Other threads share no mutex with it. While no call is running, they may borrow the socket.

    Under gevent or eventlet it is a greenlet. A switch to it is cheap, so nobody borrows then.
    """

    def __init__(self, channel: Channel) -> None:
        self.has_ended = False  # From then on, a posted task may never run.
        self._channel = channel
        self._tasks: deque[Task] = deque()
        self._is_reading = self._is_lending = self._is_closing = False
        self._finalizer_calls: deque[Call[Any]] = deque()
        self._takeover_event = EventDescriptor()
        self._slot = ExchangeSlot(None)  # Free only while nobody uses the socket.
        self._slot.claim_socket(None)
        wakeup = EventDescriptor()
        self._wakeup: EventDescriptor | None = wakeup
        self._poller = create_poller(channel.socket.fileno(), wakeup.value)
        self._creator_native_id = threading.get_native_id()
        self._thread = threading.Thread(target=self._run, args=(wakeup,), name="interlock",
                                        daemon=True)

    def start(self) -> None:
        self._thread.start()

    @protect_entry
    def post_task(self, task: Task) -> None:
        """Reentrant. An asynchronous exception cannot prevent the task from running."""
        wakeup = self._wakeup
        if wakeup is not None:
            try:
                self._tasks.append(task)
            finally:
                os.write(wakeup.value, EVENT_INCREMENT)

    def finish_before_close(self, call: Call[Any]) -> None:
        """For a finalizer on this thread, which cannot wait for `call` itself."""
        self._finalizer_calls.append(call)

    def wait_for_finalizer_calls(self) -> None:
        """Precedes a close or the exit, which would orphan the locks that those calls release."""
        deadline = time.monotonic() + EXIT_COMMAND_TIMEOUT
        while (self._finalizer_calls and not self.has_ended and not self._channel.is_inherited()
               and time.monotonic() < deadline):
            time.sleep(FINALIZER_POLL_INTERVAL)

    @protect_entry
    def request_close(self) -> None:
        """The connection closes once the calls of finish_before_close() are done."""
        self._is_closing = True
        self.post_task(lambda protocol: None)

    def try_start_directly(self, call: Call[Any]) -> bool:
        """Returns whether `call` has started. It is then done, or this thread continues it."""
        slot, poller = self._slot, self._poller
        if (call.fast_path is None or self._tasks or not slot.is_free()
                or slot.index == MAX_CHAIN_LENGTH or not isinstance(poller, EpollPoller)):
            return False
        exchange = DirectExchange(self._channel, self._takeover_event, call, call.fast_path, slot)
        if slot.claim_socket(exchange) is not exchange:
            return False
        if exchange.try_complete_call(poller.epoll):
            self._slot = exchange.next_slot
        else:
            self.post_task(lambda protocol: None)
        return True

    def can_be_awaited(self) -> bool:
        """False in a finalizer that runs on this thread, or after the interpreter stopped it."""
        return self.has_ended or not (threading.get_ident() == self._thread.ident
                                      or sys.is_finalizing())

    def has_undispatched_input(self) -> bool:
        # Input moves in this order, so none is missed.
        return (self._channel.has_input() or (self._is_lending and not self._slot.is_free())
                or self._is_reading)

    def _run(self, wakeup: EventDescriptor) -> None:
        if threading.get_native_id() != self._creator_native_id:  # Else this is a greenlet.
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        _running_threads.add(self)
        try:
            self._serve_channel(wakeup)
        finally:
            _running_threads.remove(self)
            self._channel.shut_down()
            self._poller.close()
            self._channel.socket.close()
            self._channel.protocol.close("the client's thread failed")
            self.has_ended = True
            self._wakeup = None
            self._run_tasks(len(self._tasks))
        if self._channel.is_inherited():
            threading.Event().wait()  # threading has forgotten this thread, whose end would raise.

    def _serve_channel(self, wakeup: EventDescriptor) -> None:
        channel, poller = self._channel, self._poller
        descriptor = channel.socket.fileno()
        self._run_tasks(len(self._tasks))  # The node's refusal of a connection answers HELLO.
        while channel.protocol.close_reason is None:
            poller.watch_socket(has_output=bool(channel.protocol.output))
            events = self._wait_for_events()
            if channel.is_inherited():
                return  # fork() copies a greenlet, which must not consume the parent's wake-ups.
            if wakeup.value in events:
                wakeup.clear_readable()
            if descriptor in events:
                self._is_reading = True
                channel.read_input()
                self._is_reading = False
            self._run_tasks(len(self._tasks))
            channel.write_output()
            self._close_if_requested()

    def _close_if_requested(self) -> None:
        while self._finalizer_calls and self._finalizer_calls[0].is_done:
            self._finalizer_calls.popleft()
        if self._is_closing and not self._finalizer_calls:
            self._channel.protocol.close(CLOSE_REASON)

    def _wait_for_events(self) -> list[int]:
        slot = ExchangeSlot(self._channel.protocol.transaction)
        if self._channel.protocol.is_idle():
            self._is_lending = True
            self._slot = slot
        try:
            return self._poller.wait_for_descriptors()
        finally:
            slot.take_over_chain()
            self._is_lending = False

    def _run_tasks(self, task_count: int) -> None:
        for _ in range(task_count):
            self._tasks.popleft()(self._channel.protocol)


_running_threads: set[IoThread] = set()


@atexit.register
def _finish_finalizer_calls() -> None:
    for thread in _running_threads.copy():
        thread.wait_for_finalizer_calls()
