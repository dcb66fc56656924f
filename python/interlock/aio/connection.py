"""Calls on a connection that an event loop serves."""

import asyncio
import itertools
import select
import time
import weakref
from collections.abc import Callable

from interlock.channel import Channel
from interlock.core import client_calls
from interlock.core.call import Call, Result
from interlock.core.lock_calls import ANSWER_GRACE_PERIOD
from interlock.core.protocol import Protocol
from interlock.errors import ConnectionClosedError, FencedError


class _Completion(asyncio.Future[None]):
    """A Call's notify_caller."""

    def __call__(self) -> None:
        if not self.done():  # The cancellation of the caller also cancels this.
            self.set_result(None)


class _ChannelWatcher:
    """Registers a Channel with the running loop until its connection ends."""

    def __init__(self, channel: Channel) -> None:
        self.loop = asyncio.get_running_loop()
        self._channel = channel
        self._is_watching_output = False
        self.loop.add_reader(channel.socket.fileno(), self._read_input)

    def flush_output(self) -> None:
        """Follows every change of the protocol's state."""
        channel, descriptor = self._channel, self._channel.socket.fileno()
        if descriptor < 0:
            return
        channel.write_output()
        is_closed = channel.protocol.close_reason is not None
        has_output = bool(channel.protocol.output) and not is_closed
        if has_output and not self._is_watching_output:
            self.loop.add_writer(descriptor, self.flush_output)
        elif self._is_watching_output and not has_output:
            self.loop.remove_writer(descriptor)
        self._is_watching_output = has_output
        if is_closed:
            self.loop.remove_reader(descriptor)
            channel.shut_down()
            channel.socket.close()

    def _read_input(self) -> None:
        self._channel.read_input()
        self.flush_output()


class Connection:
    """For the tasks of one event loop. It closes when it is garbage-collected."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._watcher = _ChannelWatcher(channel)
        self._owners: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()
        self._owner_ids = itertools.count(1)
        weakref.finalize(self, channel.shut_down)

    def get_owner(self) -> int:
        task = asyncio.current_task()
        return self._owners.get(task) or self._owners.setdefault(task, next(self._owner_ids))

    def post_task(self, task: Callable[[Protocol], object]) -> None:
        if not self._channel.is_inherited():
            task(self._channel.protocol)
            self._watcher.flush_output()

    async def run_call(self, call: Call[Result]) -> Result:
        """Starts `call` before it suspends. Cancellation reverts the call."""
        self._channel.check_owner()
        loop = self._watcher.loop
        if asyncio.get_running_loop() is not loop:
            raise RuntimeError("the client belongs to another event loop")
        call.notify_caller = completion = _Completion(loop=loop)
        call.fast_path = None  # Unused here, and each garbage collection would visit it.
        self._channel.protocol.start_call(call)
        self._watcher.flush_output()
        timer = None
        if call.timeout is not None:
            timer = loop.call_later(call.timeout, self._expire_call, call)
        try:
            await completion
        except BaseException:
            self._channel.protocol.abandon_call(call)
            self._watcher.flush_output()
            raise
        finally:
            if timer is not None:
                timer.cancel()
        if call.complete_delivery():
            self._channel.protocol.wake_waiters(call.delivery.waiters)
            self._watcher.flush_output()
        return call.get_result()

    def run_without_suspending(self, call: Call[None], timeout: float) -> None:
        """Blocks the loop for up to `timeout` seconds, so that no cancellation can intervene."""
        self._channel.check_owner()
        self._channel.protocol.start_call(call)
        self._watcher.flush_output()
        deadline = time.monotonic() + timeout
        while not call.is_done and (remaining := deadline - time.monotonic()) > 0:
            poller = select.poll()
            poller.register(self._channel.socket, select.POLLIN)
            poller.poll(remaining * 1000)
            self._channel.read_input()
            self._watcher.flush_output()

    async def run_release(self, call: Call[None], has_failed: bool) -> None:
        """has_failed says that a block has raised, whose exception nothing may hide."""
        if has_failed:
            call.timeout = ANSWER_GRACE_PERIOD
        try:
            await self.run_call(call)
        except (FencedError, ConnectionClosedError):
            if not has_failed:
                raise

    async def is_lease_valid(self) -> bool:
        if self._channel.is_inherited():
            return False
        self._channel.read_input()  # It may report the loss of the locks.
        return await self.run_call(client_calls.check_lease())

    def close(self) -> None:
        if not self._channel.is_inherited():
            self._channel.protocol.close("the client was closed")
            self._watcher.flush_output()

    def _expire_call(self, call: Call[Result]) -> None:
        self._channel.protocol.expire_call(call)
        self._watcher.flush_output()
