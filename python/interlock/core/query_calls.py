"""The calls that list the locks of a resource, and list or purge orphans."""

from dataclasses import dataclass
from typing import Any

from interlock.core.call import Call
from interlock.core.client_calls import run_query
from interlock.core.resp import Argument
from interlock.key_range import KeyRange, parse_range
from interlock.modes import Mode, parse_optional_mode


@dataclass(frozen=True)
class LockDetails:
    """One holder or waiter. For an orphan, `node` is the member that keeps it."""

    name: bytes
    node: int
    incarnation: int
    transaction_id: str
    label: str
    held_mode: Mode | None
    requested_mode: Mode | None
    is_persistent: bool
    is_orphan: bool
    is_retained: bool
    key_range: KeyRange | None = None


def query_resource(name: str | bytes) -> Call[list[LockDetails]]:
    return run_query(parse_locks, "LOCK.QUERY", name)


def query_orphans(command: str, name: str | bytes | None,
                  transaction_id: str | None, is_prefix: bool) -> Call[list[LockDetails]]:
    arguments: list[Argument] = [] if name is None else ["PREFIX" if is_prefix else "NAME", name]
    arguments += [] if transaction_id is None else ["TXN", transaction_id]
    return run_query(parse_locks, command, *arguments)


def parse_locks(reply: list[list[Any]]) -> list[LockDetails]:
    locks = (dict(zip(items[::2], items[1::2])) for items in reply)
    return [LockDetails(
        lock[b"name"], lock[b"node"], lock[b"incarnation"], lock[b"transaction"].decode(),
        lock[b"label"].decode(errors="backslashreplace"), parse_optional_mode(lock[b"held_mode"]),
        parse_optional_mode(lock[b"requested_mode"]), bool(lock[b"is_persistent"]),
        bool(lock[b"is_orphan"]), bool(lock[b"is_retained"]),
        parse_range(lock.get(b"range"))) for lock in locks]
