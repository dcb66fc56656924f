"""A raw RESP client for tests. It shares no code with the Python client that it helps to test."""

import collections
import contextlib
import dataclasses
import select
import socket

from support.waiting import TIMEOUT


@dataclasses.dataclass(frozen=True)
class Error:
    """An error reply. It is returned like any other reply, and not raised."""

    code: str
    message: str


class Push(tuple):
    """A push message, with its strings decoded: ("granted", 7, "EX")."""


def get_error_code(reply):
    """Returns the code of an error reply, or None for any other reply."""
    return reply.code if isinstance(reply, Error) else None


def encode_command(*arguments):
    parts = [item if isinstance(item, bytes) else str(item).encode() for item in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


class RespClient:
    """One connection. A simple string is returned as str, and a bulk string as bytes.

    Reading raises EOFError if the node has closed the connection, and TimeoutError after
    `timeout` seconds. With `is_dedicated`, it sends SESSION.BEGIN DEDICATED and hides the reply,
    which it does not await, since the node may be paused.
    """

    def __init__(self, socket_file, timeout=TIMEOUT, is_dedicated=True):
        self.socket = socket.socket(socket.AF_UNIX)
        self.pushes = collections.deque()  # Those that arrived before a reply that was read.
        self._buffer = bytearray()
        try:
            self.socket.connect(str(socket_file))
        except OSError:
            self.close()
            raise
        self.socket.settimeout(timeout)
        self._has_hidden_reply = is_dedicated
        if is_dedicated:
            with contextlib.suppress(ConnectionError):  # The node has refused the connection.
                self.send_command("SESSION.BEGIN", "DEDICATED")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        self.socket.close()

    def send_command(self, *arguments):
        self.socket.sendall(encode_command(*arguments))

    def send_pipeline(self, commands):
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))

    def run_command(self, *arguments):
        self.send_command(*arguments)
        return self.read_reply()

    def run_pipeline(self, commands):
        self.send_pipeline(commands)
        return [self.read_reply() for _ in commands]

    def read_reply(self):
        while isinstance(message := self.read_message(), Push):
            self.pushes.append(message)
        return message

    def read_push(self):
        message = self.pushes.popleft() if self.pushes else self.read_message()
        assert isinstance(message, Push), f"expected a push, got {message!r}"
        return message

    def has_input(self, timeout=0.0):
        """Returns whether a message, or the end of the connection, arrives within `timeout`."""
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        with contextlib.suppress(EOFError):
            while self._has_hidden_reply:
                if not poller.poll(timeout * 1000):
                    return False
                self._receive()
        return bool(self.pushes or self._buffer or poller.poll(timeout * 1000))

    def read_message(self):
        """Returns the next reply or push from the socket."""
        line = self._read_line()
        kind, text = line[:1], line[1:].decode()
        if kind == b"+":
            return text
        if kind == b"-":
            return Error(*text.split(" ", 1))
        if kind == b":":
            return int(text)
        if kind == b"_" or text == "-1":
            return None
        if kind == b"$":
            return self._read_bytes(int(text) + 2)[:-2]
        if kind == b"%":
            return {self.read_message(): self.read_message() for _ in range(int(text))}
        assert kind in (b"*", b">"), f"unknown RESP type in {line!r}"
        items = [self.read_message() for _ in range(int(text))]
        if kind == b"*":
            return items
        return Push(item.decode() if isinstance(item, bytes) else item for item in items)

    def acquire_lock(self, name, mode, *options):
        """Runs LOCK, which must succeed, and returns the lock ID."""
        lock_id = self.run_command("LOCK", name, mode, *options)
        assert isinstance(lock_id, int) and 0 < lock_id < 2**53, lock_id
        return lock_id

    def keep_value(self, name, value="old", mode="NL"):
        """Writes the value block, and keeps it with a lock in `mode` outside the transaction."""
        lock_id = self.acquire_lock(name, "EX", "NOTXN")
        replies = self.run_pipeline([("VALUE.SET", lock_id, value), ("CONVERT", lock_id, mode)])
        assert replies == ["OK", "OK"], replies

    def allow_unguarded_writes(self):
        """Runs DISK.UNGUARDED, and returns this client."""
        assert self.run_command("DISK.UNGUARDED") == "OK"
        return self

    def queue_lock(self, name, mode, *options):
        """Runs LOCK ASYNC, awaits its `queued` push, and returns the lock ID."""
        lock_id = self.acquire_lock(name, mode, "ASYNC", *options)
        assert self.read_push() == ("queued", lock_id, mode)
        return lock_id

    def queue_conversion(self, lock_id, mode, *options):
        """Runs CONVERT ASYNC, and awaits its `queued` push. Drops the notices before it."""
        assert self.run_command("CONVERT", lock_id, mode, "ASYNC", *options) == "OK"
        assert self.read_outcome() == ("queued", lock_id, mode)

    def read_outcome(self):
        """Returns the next push that is not a blocking notice."""
        while (push := self.read_push())[0] == "blocking":
            pass
        return push

    def can_lock(self, name, mode="EX"):
        """Returns whether a try-lock succeeds, and releases it."""
        reply = self.run_command("LOCK", name, mode, "NOWAIT")
        if get_error_code(reply) == "CONFLICT":
            return False
        assert self.run_command("UNLOCK", reply) == "OK", reply
        return True

    def get_info(self):
        """Returns the fields of INFO, with numbers as int."""
        lines = self.run_command("INFO").decode().split("\r\n")
        fields = (line.split(":", 1) for line in lines if ":" in line)
        return {key: int(value) if value.isdigit() else value for key, value in fields}

    def _receive(self):
        try:
            data = self.socket.recv(1 << 16)
        except ConnectionResetError:
            data = b""
        if not data:
            raise EOFError("the node closed the connection")
        self._buffer += data
        if self._has_hidden_reply and b"\r\n" in self._buffer:
            self._has_hidden_reply = False
            if self._buffer.startswith((b"+OK", b"-ERR unknown command")):  # The latter in 0.5.0.
                self._read_line()

    def _read_line(self):
        while (size := self._buffer.find(b"\r\n")) < 0:
            self._receive()
        return self._read_bytes(size + 2)[:-2]

    def _read_bytes(self, size):
        while len(self._buffer) < size:
            self._receive()
        data = bytes(self._buffer[:size])
        del self._buffer[:size]
        return data
