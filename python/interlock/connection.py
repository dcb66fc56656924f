"""One socket: matches replies to commands, and dispatches pushes."""

import contextlib
import math
import os
import select
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

from interlock.errors import ConnectionClosedError, InterlockError
from interlock.resp import Argument, IncompleteMessageError, Push, encode_command, parse_message

ReplyHandler = Callable[[Any], Any]
# The list receives the command's result or error.
PendingReply = tuple[list[Any], ReplyHandler]

RECEIVE_SIZE = 64 << 10
# A signal handler's call may dispatch the input that an interrupted poll() resumes waiting for.
MAX_POLL_TIMEOUT = 0.1


class Connection:
    """Thread-safe. One of the waiting threads reads the socket, so a reply needs no hand-off.

    Every handler runs under one mutex, in the order of the node's messages.
    """

    def __init__(self, socket_file: str | os.PathLike[str], handle_push: Callable[[Push], None],
                 handle_close: Callable[[InterlockError], None]) -> None:
        with contextlib.ExitStack() as stack:
            self._socket = stack.enter_context(socket.socket(socket.AF_UNIX))
            self._socket.connect(os.fspath(socket_file))
            stack.pop_all()
        self._handle_push = handle_push
        self._handle_close = handle_close
        self._send_mutex = threading.Lock()
        self._mutex = threading.RLock()
        self._input_dispatched = threading.Condition(self._mutex)
        self._reader_thread_id: int | None = None
        self._input = bytearray()
        self._pending_replies: deque[PendingReply] = deque()
        self._close_reason: str | None = None

    def run_command(self, *arguments: Argument,
                    handle_reply: ReplyHandler = lambda reply: reply) -> Any:
        """Returns handle_reply(reply), or raises the error of an error reply.

        An interruption, such as KeyboardInterrupt, closes the connection, since the command's
        effect is then unknown.
        """
        data = encode_command(*arguments)
        results: list[Any] = []
        try:
            self._send_command(data, (results, handle_reply))
            self.wait_until(lambda: results)
        except BaseException:
            self._shut_down_socket()
            raise
        if isinstance(results[0], InterlockError):
            raise results[0]
        return results[0]

    def wait_until(self, get_result: Callable[[], Any], timeout: float | None = None) -> Any:
        """Dispatches input until get_result() is true, or for `timeout` seconds, and returns it.

        get_result() runs under the mutex, and must be true once handle_close() has run. Input that
        has arrived is dispatched even if `timeout` is 0.
        """
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        with self._mutex:
            has_expired = False
            while not (result := get_result()) and not has_expired:
                remaining = max(0.0, min(deadline - time.monotonic(), MAX_POLL_TIMEOUT))
                has_expired = not self._wait_for_input(remaining) and remaining == 0
            return result

    def dispatch_input(self) -> None:
        """Dispatches the input that has arrived."""
        self.wait_until(lambda: self._close_reason, 0)

    def close(self) -> None:
        self._shut_down_socket()
        self.wait_until(lambda: self._close_reason)

    def _send_command(self, data: bytes, reply: PendingReply) -> None:
        with self._send_mutex:
            if self._close_reason is not None:
                raise ConnectionClosedError(self._close_reason)
            self._pending_replies.append(reply)
            try:
                self._socket.sendall(data)
            except ConnectionError:
                pass  # The input has the node's last reply, or the closure.

    def _shut_down_socket(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _wait_for_input(self, timeout: float) -> bool:
        """Needs the mutex, and unlocks it while it waits. Returns False after the timeout."""
        thread_id, previous_id = threading.get_ident(), self._reader_thread_id
        # This thread is already the reader if the call comes from a signal handler.
        if previous_id not in (None, thread_id):
            return self._input_dispatched.wait(timeout)
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        self._reader_thread_id = thread_id
        try:
            self._mutex.release()
            is_readable = bool(poller.poll(timeout * 1000))
        finally:
            self._mutex.acquire()
            self._reader_thread_id = previous_id
            self._input_dispatched.notify_all()
        if is_readable and self._close_reason is None:
            self._receive_input()
        return is_readable

    def _receive_input(self) -> None:
        """An interruption here may lose a message, so it too ends the connection."""
        try:
            data = self._socket.recv(RECEIVE_SIZE, socket.MSG_DONTWAIT)
            if not data:
                raise EOFError("the node closed the connection")
            self._input += data
            while self._input:
                message, size = parse_message(self._input, 0)
                del self._input[:size]
                self._dispatch_message(message)
        except (IncompleteMessageError, BlockingIOError):
            pass
        except BaseException as error:
            self._end_connection(f"the connection has ended: {str(error) or repr(error)}")
            if not isinstance(error, Exception):
                raise

    def _dispatch_message(self, message: Any) -> None:
        if isinstance(message, Push):
            self._handle_push(message)
        elif not self._pending_replies:
            raise ValueError(f"the node sent a reply to no command: {message}")
        else:
            results, handle_reply = self._pending_replies[0]
            is_error = isinstance(message, InterlockError)
            results.append(message if is_error else handle_reply(message))
            self._pending_replies.popleft()

    def _end_connection(self, reason: str) -> None:
        self._shut_down_socket()
        with self._send_mutex:
            self._close_reason = reason
            self._socket.close()
        self._handle_close(ConnectionClosedError(reason))
        for results, _ in self._pending_replies:
            results.append(ConnectionClosedError(reason))
