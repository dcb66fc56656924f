"""The socket of one connection."""

import _socket
import contextlib
import os
import socket
import threading
import weakref

from interlock.core.protocol import Protocol
from interlock.errors import ConnectionClosedError

RECEIVE_SIZE = 64 << 10
# A Unix socket accepts this many bytes whole or not at all, whatever its buffer size.
MAX_ATOMIC_SEND_SIZE = 2048


class Channel:
    """Moves bytes between a non-blocking socket and its Protocol. Not thread-safe.

    A child process drops its copy of the socket when it is forked, so that the node sees the end
    of the parent.
    """

    def __init__(self, socket_file: str | os.PathLike[str]) -> None:
        self.protocol = Protocol()
        self.may_have_partial_command = False  # The node may have received only a part of one.
        self._owner_pid = os.getpid()
        with _sockets_mutex:
            self.socket = socket.socket(socket.AF_UNIX)
            _sockets.add(self.socket)
        try:
            self.socket.connect(os.fspath(socket_file))
            self.socket.setblocking(False)
        except BaseException:
            self.socket.close()
            raise

    def is_inherited(self) -> bool:
        return os.getpid() != self._owner_pid

    def check_owner(self) -> None:
        if self.is_inherited():
            raise ConnectionClosedError(
                f"this client belongs to process {self._owner_pid}, and was inherited through "
                f"fork(); open a new Client in process {os.getpid()}")

    def has_input(self) -> bool:
        """Whether read_input() has data or an end to report. Any thread may call it."""
        try:
            self.socket.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        except OSError:
            pass
        return True

    def read_input(self) -> None:
        """Dispatches up to RECEIVE_SIZE bytes, so that a large reply delays no timer."""
        try:
            if data := self.socket.recv(RECEIVE_SIZE):
                self.dispatch_input(data)
            else:
                self.protocol.close("the node closed the connection")
        except BlockingIOError:
            pass
        except OSError as error:
            self.protocol.close(str(error))

    def dispatch_input(self, data: bytes) -> None:
        try:
            self.protocol.receive_data(data)
        except Exception as error:
            self.protocol.close(str(error) or repr(error))

    def write_output(self) -> None:
        """Sends as much as the socket accepts."""
        output = self.protocol.output
        try:
            self.may_have_partial_command |= len(output) > MAX_ATOMIC_SEND_SIZE
            while output:
                del output[:self.socket.send(output, socket.MSG_NOSIGNAL)]
            self.may_have_partial_command = False
        except BlockingIOError:
            pass
        except OSError:
            output.clear()
            self.shut_down()  # The input has the node's last reply, and then its end.

    def shut_down(self) -> None:
        """Ends the connection, which read_input() then reports. Any thread may call it."""
        if not self.is_inherited():
            with contextlib.suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)


def _replace_socket(descriptor: int) -> None:
    # The process may have no other free descriptor. eventlet patches neither of these calls.
    os.closerange(descriptor, descriptor + 1)
    with contextlib.suppress(OSError):  # Above RLIMIT_NOFILE, `descriptor` stays closed.
        placeholder = _socket.socket(socket.AF_UNIX).detach()
        if placeholder != descriptor:
            try:
                os.dup2(placeholder, descriptor, inheritable=False)
            finally:
                os.close(placeholder)


def _disconnect_inherited_sockets() -> None:
    """Keeps their descriptors valid, since gevent aborts if one that it watches is closed."""
    try:
        for descriptor in [inherited.fileno() for inherited in _sockets]:
            if descriptor >= 0:
                _replace_socket(descriptor)
    finally:
        _sockets_mutex.release()


_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()
_sockets_mutex = threading.RLock()
os.register_at_fork(before=_sockets_mutex.acquire, after_in_parent=_sockets_mutex.release,
                    after_in_child=_disconnect_inherited_sockets)
