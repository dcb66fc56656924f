"""The RESP3 encoding of commands, and of the replies and pushes that a node sends."""

from typing import Any, NamedTuple

from interlock.errors import create_error

Argument = str | bytes | int


class Push(NamedTuple):
    name: bytes
    arguments: list[Any]


class IncompleteMessageError(Exception):
    """The buffer ends within a message."""


def encode_command(*arguments: Argument) -> bytes:
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        if isinstance(argument, (str, int)):
            argument = str(argument).encode()
        elif not isinstance(argument, bytes):
            raise TypeError(f"expected str, bytes or int, got {type(argument).__name__}")
        parts.append(b"$%d\r\n%b\r\n" % (len(argument), argument))
    return b"".join(parts)


def parse_message(buffer: bytearray, start: int) -> tuple[Any, int]:
    """Returns the value at index `start`, and the index after it.

    An error reply is returned as an exception, and a map as a list. Raises IncompleteMessageError,
    or ValueError for bytes that are not RESP.
    """
    line_end = buffer.find(b"\r\n", start)
    if line_end < 0:
        raise IncompleteMessageError
    kind, text, end = chr(buffer[start]), buffer[start + 1:line_end], line_end + 2
    match kind:
        case ":":
            return int(text), end
        case "$":
            data_end = end + int(text)
            if len(buffer) < data_end + 2:
                raise IncompleteMessageError
            return bytes(buffer[end:data_end]), data_end + 2
        case "+":
            return bytes(text), end
        case ">" | "*" | "%":
            items = []
            for _index in range(int(text) * (2 if kind == "%" else 1)):
                item, end = parse_message(buffer, end)
                items.append(item)
            return Push(items[0], items[1:]) if kind == ">" else items, end
        case "-":
            code, _, message = text.decode(errors="replace").partition(" ")
            return create_error(code, message), end
        case "_":
            return None, end
    raise ValueError(f"unknown RESP type {kind!r}")
