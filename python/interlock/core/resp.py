"""The RESP3 encoding of commands, and of the replies and pushes that a node sends."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from interlock.errors import CommandError, create_error

Argument = str | bytes | int

# The node closes a connection that declares a longer argument.
MAX_ARGUMENT_SIZE = 16 << 20
ENCODING_ERRORS = (TypeError, ValueError, CommandError)  # Of encode_command().


class Push(NamedTuple):
    name: bytes
    arguments: list[Any]


def encode_argument(argument: Argument) -> bytes:
    # Not str(argument), which is the member's name for an enumeration.
    if isinstance(argument, str):
        argument = str.encode(argument)
    elif isinstance(argument, int):
        argument = b"%d" % argument
    elif not isinstance(argument, bytes):
        raise TypeError(f"expected str, bytes or int, got {type(argument).__name__}")
    if len(argument) > MAX_ARGUMENT_SIZE:
        raise CommandError(
            f"an argument has {len(argument)} bytes; the limit is {MAX_ARGUMENT_SIZE}")
    return b"$%d\r\n%b\r\n" % (len(argument), argument)


# These are most of the arguments of the frequent commands.
_ENCODED_KEYWORDS = {keyword: encode_argument(keyword) for keyword in (
    "LOCK", "LOCK.ATLEAST", "UNLOCK", "CONVERT", "ASYNC", "NOWAIT", "TIMEOUT", "OWNER", "KEEP",
    "TXN.OWNER", "TXN.BEGIN", "TXN.END", "NL", "CR", "CW", "PR", "PW", "EX")}


def encode_command(*arguments: Argument) -> bytes:
    output = b"*%d\r\n" % len(arguments)
    for argument in arguments:
        output += (type(argument) is str and _ENCODED_KEYWORDS.get(argument)
                   or encode_argument(argument))
    return output


class _Aggregate(NamedTuple):
    is_push: bool
    item_count: int
    items: list[Any]


class MessageParser:
    """Parses each element of a stream once, however the stream is split."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._open_aggregates: list[_Aggregate] = []  # Outermost first.

    def has_partial_message(self) -> bool:
        return bool(self._buffer or self._open_aggregates)

    def parse_messages(self, data: bytes) -> Iterator[Any]:
        """Yields the messages that `data` completes: an error as an exception, a map as a list.

        Raises ValueError for bytes that are not RESP.
        """
        buffer, aggregates = self._buffer, self._open_aggregates
        buffer += data
        while element := _parse_element(buffer):
            value, size = element
            del buffer[:size]
            if isinstance(value, _Aggregate):
                aggregates.append(value)
                continue
            while aggregates:
                is_push, item_count, items = aggregates[-1]
                items.append(value)
                if len(items) < item_count:
                    break
                aggregates.pop()
                value = Push(items[0], items[1:]) if is_push else items
            else:
                yield value


def _parse_element(buffer: bytearray) -> tuple[Any, int] | None:
    """Returns the first scalar or aggregate header and its size, or None if it is incomplete."""
    line_end = buffer.find(b"\r\n")
    if line_end < 0:
        return None
    kind, text, end = chr(buffer[0]), buffer[1:line_end], line_end + 2
    match kind:
        case ":":
            return int(text), end
        case "$":
            data_end = end + int(text)
            if len(buffer) < data_end + 2:
                return None
            return bytes(buffer[end:data_end]), data_end + 2
        case "+":
            return bytes(text), end
        case ">" | "*" | "%":
            item_count = int(text) * (2 if kind == "%" else 1)
            return _Aggregate(kind == ">", item_count, []) if item_count > 0 else [], end
        case "-":
            code, _, message = text.decode(errors="replace").partition(" ")
            return create_error(code, message), end
        case "_":
            return None, end
    raise ValueError(f"unknown RESP type {kind!r}")
