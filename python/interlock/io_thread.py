"""The thread that runs the protocol of a blocking client."""

import os
import select
import signal
import sys
import threading
from collections import deque
from collections.abc import Callable

from interlock.channel import Channel
from interlock.core.protocol import Protocol
from interlock.interrupts import protect_entry

Task = Callable[[Protocol], object]

_EVENT_INCREMENT = (1).to_bytes(8, sys.byteorder)


class _EventDescriptor:
    """An eventfd that stays open while any thread refers to it."""

    value = -1

    def __init__(self) -> None:
        self.value = getattr(os, "eventfd")(0)  # The stubs of mypy 1.0 lack it.

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        if self.value >= 0:
            close(self.value)


class IoThread:
    """Owns a Channel until its connection ends.

    No signal handler runs on this thread, so nothing interrupts a change of the protocol's state.
    Other threads share no mutex with it.
    """

    def __init__(self, channel: Channel) -> None:
        self.has_ended = False  # From then on, a posted task may never run.
        self._channel = channel
        self._tasks: deque[Task] = deque()
        self._is_reading = False
        wakeup = _EventDescriptor()
        self._wakeup: _EventDescriptor | None = wakeup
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
                os.write(wakeup.value, _EVENT_INCREMENT)

    def can_be_awaited(self) -> bool:
        """False in a finalizer that runs on this thread, or after the interpreter stopped it."""
        return self.has_ended or not (threading.get_ident() == self._thread.ident
                                      or sys.is_finalizing())

    def has_undispatched_input(self) -> bool:
        descriptor, poller = self._channel.socket.fileno(), select.poll()
        if descriptor >= 0:
            poller.register(descriptor, select.POLLIN)
        return bool(poller.poll(0)) or self._is_reading

    def _run(self, wakeup: _EventDescriptor) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            self._serve_channel(wakeup.value)
        finally:
            self._channel.shut_down()
            self._channel.socket.close()
            self._channel.protocol.close("the client's thread failed")
            self.has_ended = True
            self._wakeup = None
            self._run_tasks(len(self._tasks))

    def _serve_channel(self, wakeup_descriptor: int) -> None:
        channel, poller = self._channel, select.poll()
        descriptor = channel.socket.fileno()
        poller.register(wakeup_descriptor, select.POLLIN)
        self._run_tasks(len(self._tasks))  # The node's refusal of a connection answers HELLO.
        while channel.protocol.close_reason is None:
            output_events = select.POLLOUT if channel.protocol.output else 0
            poller.register(descriptor, select.POLLIN | output_events)
            events = dict(poller.poll())
            if wakeup_descriptor in events:
                os.read(wakeup_descriptor, len(_EVENT_INCREMENT))
            if descriptor in events:
                self._is_reading = True
                channel.read_input()
                self._is_reading = False
            self._run_tasks(len(self._tasks))
            channel.write_output()

    def _run_tasks(self, task_count: int) -> None:
        for _ in range(task_count):
            self._tasks.popleft()(self._channel.protocol)
