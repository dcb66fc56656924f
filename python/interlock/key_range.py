"""The range of keys that a lock covers."""

from dataclasses import dataclass

MAX_KEY_SIZE = 127
_INTEGER_KEY_BIAS = 1 << 63

Key = str | bytes | int


@dataclass(frozen=True, init=False)
class KeyRange:
    """The keys of a resource from `begin` up to but not including `end`. None is an open end.

    A string stands for its UTF-8 bytes, and a signed 64-bit integer for 8 bytes in its order.
    Raises ValueError if the range is empty or reversed, or its keys are too long or of two kinds.
    """

    begin: bytes
    end: bytes | None

    def __init__(self, begin: Key | None, end: Key | None) -> None:
        if None not in (begin, end) and isinstance(begin, int) != isinstance(end, int):
            raise ValueError(f"the range [{begin!r}, {end!r}) mixes an integer with a byte string")
        if begin is None and end == -_INTEGER_KEY_BIAS:
            begin = end  # No integer is lower, so the range is empty.
        first_key = b"" if begin is None else _encode_key(begin)
        end_key = None if end is None else _encode_key(end)
        if end_key is not None and end_key <= first_key:
            problem = "empty" if end_key == first_key else "reversed"
            raise ValueError(f"the range [{begin!r}, {end!r}) is {problem}: "
                             "its end must be above its beginning")
        object.__setattr__(self, "begin", first_key)
        object.__setattr__(self, "end", end_key)


def encode_range(key_range: KeyRange | None) -> tuple[str | bytes, ...]:
    """Returns the option of a request. The whole range has none."""
    if key_range is None or (not key_range.begin and key_range.end is None):
        return ()
    return ("RANGE", key_range.begin, key_range.end or b"")


def parse_range(keys: list[bytes] | None = None) -> KeyRange | None:
    return None if keys is None else KeyRange(keys[0], keys[1] or None)


def _encode_key(key: Key) -> bytes:
    if isinstance(key, int):
        if not -_INTEGER_KEY_BIAS <= key < _INTEGER_KEY_BIAS:
            raise ValueError(f"an integer key must have 64 bits with its sign, got {key}")
        return (key + _INTEGER_KEY_BIAS).to_bytes(8, "big")
    encoded_key = key.encode() if isinstance(key, str) else bytes(memoryview(key))
    if len(encoded_key) > MAX_KEY_SIZE:
        raise ValueError(
            f"a key of a range has at most {MAX_KEY_SIZE} bytes, not {len(encoded_key)}")
    return encoded_key
