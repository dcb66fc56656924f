"""One socket, with a thread that matches replies to commands and dispatches pushes."""

import contextlib
import os
import socket
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from interlock.errors import ConnectionClosedError, InterlockError
from interlock.resp import Argument, Push, encode_command, read_message

ReplyHandler = Callable[[Any], Any]


class Connection:
    """Thread-safe. Every handler runs on the reader thread, in the order of the node's messages."""

    def __init__(self, socket_file: str | os.PathLike[str], handle_push: Callable[[Push], None],
                 handle_close: Callable[[InterlockError], None]) -> None:
        with contextlib.ExitStack() as stack:
            self._socket = stack.enter_context(socket.socket(socket.AF_UNIX))
            self._socket.connect(os.fspath(socket_file))
            stack.pop_all()
        self._handle_push = handle_push
        self._handle_close = handle_close
        self._send_mutex = threading.Lock()
        self._pending_replies: deque[tuple[Future[Any], ReplyHandler]] = deque()
        self._close_reason: str | None = None
        self._reader = threading.Thread(target=self._run_reader, name="interlock", daemon=True)
        self._reader.start()

    def run_command(self, *arguments: Argument,
                    handle_reply: ReplyHandler = lambda reply: reply) -> Any:
        """Returns handle_reply(reply), or raises the error of an error reply.

        An interruption, such as KeyboardInterrupt, closes the connection, since the command's
        effect is then unknown.
        """
        data = encode_command(*arguments)
        future: Future[Any] = Future()
        try:
            self._send_command(data, future, handle_reply)
            future.exception()
        except BaseException:
            self._shut_down_socket()
            raise
        return future.result()

    def close(self) -> None:
        self._shut_down_socket()
        self._reader.join()

    def _send_command(self, data: bytes, future: Future[Any], handle_reply: ReplyHandler) -> None:
        with self._send_mutex:
            if self._close_reason is not None:
                raise ConnectionClosedError(self._close_reason)
            self._pending_replies.append((future, handle_reply))
            # After a failed send, the reader reports the node's last reply or the closure.
            with contextlib.suppress(ConnectionError):
                self._socket.sendall(data)

    def _shut_down_socket(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _dispatch_message(self, message: Any) -> None:
        if isinstance(message, Push):
            self._handle_push(message)
        elif not self._pending_replies:
            raise ValueError(f"the node sent a reply to no command: {message}")
        else:
            future, handle_reply = self._pending_replies[0]
            if isinstance(message, InterlockError):
                future.set_exception(message)
            else:
                future.set_result(handle_reply(message))
            self._pending_replies.popleft()

    def _run_reader(self) -> None:
        try:
            with self._socket.makefile("rb") as stream:
                while True:
                    self._dispatch_message(read_message(stream))
        except Exception as error:
            reason = f"the connection has ended: {error}"
        self._shut_down_socket()
        with self._send_mutex:
            self._close_reason = reason
            self._socket.close()
        self._handle_close(ConnectionClosedError(reason))
        for future, _ in self._pending_replies:
            future.set_exception(ConnectionClosedError(reason))
