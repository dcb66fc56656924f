"""Blocking calls on a connection."""

from __future__ import annotations

import math
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from interlock.channel import Channel
from interlock.core import client_calls
from interlock.core.call import Call, Result
from interlock.core.lock_calls import ANSWER_GRACE_PERIOD
from interlock.core.protocol import Protocol
from interlock.errors import ConnectionClosedError, FencedError, InterlockError
from interlock.exit_commands import run_exit_command
from interlock.exit_globals import FinalizerSupport
from interlock.interrupts import protect_entry
from interlock.io_thread import CLOSE_REASON, IoThread, Task
from interlock.owners import get_thread_owner

Handle = TypeVar("Handle")

# Seconds. A signal that arrives just before a wait does not interrupt it.
MAX_WAIT_INTERVAL = 0.1


class _Completion:
    """One wake-up of one caller. An Event has a mutex that a signal handler could find held."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._lock.acquire()

    def notify(self, *_arguments: object) -> None:
        try:
            self._lock.release()
        except RuntimeError:
            pass  # After the connection has ended, two threads can end one call.

    def wait(self, timeout: float = -1) -> None:
        self._lock.acquire(timeout=timeout)


class _ThreadCloser:
    """Closes the connection of `thread` when it is destroyed."""

    def __init__(self, thread: IoThread) -> None:
        self._thread = thread

    def __del__(self) -> None:
        self._thread.request_close()


class Connection(FinalizerSupport):
    """Thread-safe and reentrant. It closes when it is garbage-collected."""

    def __init__(self, socket_file: str | os.PathLike[str], name: str, lockspace: str) -> None:
        get_thread_owner()  # Later copies of this context then have the thread's owner.
        self._channel = Channel(socket_file)
        self._thread = IoThread(self._channel)
        call = client_calls.open_session(name, lockspace)
        try:
            completion = self._submit_call(call)
            self._thread.start()
            completion.wait()
            call.get_result()
        except BaseException:
            self._thread.request_close()
            raise

    def __del__(self) -> None:
        # Other finalizers of the same reference cycle may still release locks. An object that is
        # created now is not in that cycle, and is destroyed only after all of them have run.
        if hasattr(self, "_thread"):
            self.restore_globals()
            self._closer = _ThreadCloser(self._thread)

    def get_owner(self) -> int:
        return get_thread_owner()

    def post_task(self, task: Task) -> None:
        if not self._channel.is_inherited():
            self._thread.post_task(task)

    def run_call(self, call: Call[Result]) -> Result:
        return self.create_handle(call, lambda _, result: result)

    def create_handle(self, call: Call[Result],
                      make_handle: Callable[["Connection", Result], Handle]) -> Handle:
        """Returns make_handle(self, result). An asynchronous exception reverts the call."""
        self._channel.check_owner()
        if not self._thread.can_be_awaited():
            raise InterlockError("a finalizer can call only set_value, release, end and close")
        call.delivery.thread_id = threading.get_ident()
        try:
            self._await_call(call)
            if call.complete_delivery():
                self._run_task(lambda protocol: protocol.wake_waiters(call.delivery.waiters))
            return make_handle(self, call.get_result())
        except BaseException as error:
            if error is not call.error:
                self._thread.post_task(lambda protocol: protocol.abandon_call(call))
                # The reply follows the reversal, so the application sees the locks released.
                self._await_call(client_calls.run_command("PING", timeout=ANSWER_GRACE_PERIOD))
            raise

    def run_finalizer_call(self, call: Call[None]) -> None:
        """As run_call(), but also for a finalizer that cannot wait for the client's thread."""
        self._channel.check_owner()
        if self._thread.can_be_awaited():
            self.run_call(call)
        elif sys.is_finalizing():
            run_exit_command(self._channel, call)
        else:
            self._thread.finish_before_close(call)
            self._submit_call(call)

    @protect_entry
    def run_release(self, make_call: Callable[[], Call[None]], has_failed: bool = False) -> None:
        """Runs an idempotent call, which an asynchronous exception cannot prevent.

        has_failed says that a `with` block has raised. Neither the loss of the locks nor a node
        that does not answer may then hide that exception.
        """
        try:
            self.restore_globals()
            call = make_call()
            if has_failed:
                call.timeout = ANSWER_GRACE_PERIOD
            self.run_finalizer_call(call)
        except BaseException as error:
            self._thread.post_task(lambda protocol: protocol.start_call(make_call()))
            if not (has_failed and isinstance(error, (FencedError, ConnectionClosedError))):
                raise

    def is_lease_valid(self) -> bool:
        if self._channel.is_inherited():
            return False
        if not self._thread.can_be_awaited():
            return self._channel.protocol.has_valid_lease()
        if not self._thread.has_undispatched_input() and self._channel.protocol.has_valid_lease():
            return True
        return self.run_call(client_calls.check_lease())

    @protect_entry
    def close(self) -> None:
        self.restore_globals()
        self._thread.request_close()
        if sys.is_finalizing():
            self._channel.shut_down()
        elif self._thread.can_be_awaited() and not self._channel.is_inherited():
            self._thread.wait_for_finalizer_calls()
            self._thread.post_task(lambda protocol: protocol.close(CLOSE_REASON))
            while not self._thread.has_ended:
                completion = _Completion()
                self._run_task(completion.notify)
                completion.wait()

    def _run_task(self, task: Task) -> None:
        """Runs `task` once: on the I/O thread, or else here, where every call ends at once."""
        tasks = iter([task])

        def run_once(protocol: Protocol) -> None:
            for unclaimed_task in tasks:
                unclaimed_task(protocol)

        self._thread.post_task(run_once)
        if self._thread.has_ended:
            run_once(self._channel.protocol)

    def _submit_call(self, call: Call[Any], has_started: bool = False) -> _Completion:
        """If the call has_started, it can be done without a notification of the result."""
        completion = _Completion()
        call.notify_caller = completion.notify
        if not has_started:
            self._run_task(lambda protocol: protocol.start_call(call))
        return completion

    def _await_call(self, call: Call[Any]) -> None:
        deadline = math.inf if call.timeout is None else time.monotonic() + call.timeout
        has_started = self._thread.try_start_directly(call)
        if call.is_done:
            return
        completion = self._submit_call(call, has_started)
        while not call.is_done:
            remaining = deadline - time.monotonic()
            if remaining <= 0:
                self._run_task(lambda protocol: protocol.expire_call(call))
                deadline = remaining = math.inf
            completion.wait(min(MAX_WAIT_INTERVAL, remaining))
