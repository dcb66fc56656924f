"""The RESP3 encoding of commands, and of the replies and pushes that a node sends."""

from dataclasses import dataclass
from typing import Any, BinaryIO

from interlock.errors import create_error

Argument = str | bytes | int


@dataclass(frozen=True)
class Push:
    name: bytes
    arguments: list[Any]


def encode_command(*arguments: Argument) -> bytes:
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        if not isinstance(argument, (str, bytes, int)):
            raise TypeError(f"expected str, bytes or int, got {type(argument).__name__}")
        data = argument if isinstance(argument, bytes) else str(argument).encode()
        parts += [b"$%d\r\n" % len(data), data, b"\r\n"]
    return b"".join(parts)


def read_message(stream: BinaryIO) -> Any:
    """Returns the next value. An error reply is returned as an exception, and a map as a list.

    Raises EOFError at the end of `stream`, and ValueError for bytes that are not RESP.
    """
    line = stream.readline()
    if not line.endswith(b"\r\n"):
        raise EOFError("the node closed the connection")
    kind, text = line[:1], line[1:-2]
    match kind:
        case b"+":
            return text
        case b"-":
            code, _, message = text.decode(errors="replace").partition(" ")
            return create_error(code, message)
        case b":":
            return int(text)
        case b"_":
            return None
        case b"$":
            data = stream.read(int(text) + 2)
            if len(data) < int(text) + 2:
                raise EOFError("the node closed the connection within a reply")
            return data[:-2]
        case b"*" | b"%" | b">":
            items = [read_message(stream) for _ in range(int(text) * (2 if kind == b"%" else 1))]
            return Push(items[0], items[1:]) if kind == b">" else items
    raise ValueError(f"unknown RESP type in {line!r}")
