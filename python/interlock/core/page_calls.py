"""The calls on pages and commit numbers."""

from dataclasses import dataclass
from enum import Enum
from typing import Any

from interlock.core.call import Call
from interlock.core.client_calls import run_command, run_query
from interlock.core.state import LockState


class PageState(Enum):
    """See docs/reference/pages.md."""

    UNKNOWN = "unknown"
    CURRENT = "current"
    ON_DISK = "on_disk"
    COPY_OR_DISK = "copy_or_disk"
    AWAITS_RECOVERY = "awaits_recovery"


@dataclass(frozen=True)
class Page:
    """`data` is None, and `version` 0, if no node has supplied a copy."""

    state: PageState
    version: int
    data: bytes | None


def get_page(lock: LockState) -> Call[Page]:
    return run_query(_parse_page, "PAGE.GET", lock.id)


def set_page(lock: LockState, data: bytes, version: int, is_on_disk: bool) -> Call[None]:
    return run_command("PAGE.SET", lock.id, version, data, *(["ONDISK"] if is_on_disk else []))


def confirm_page_written(name: str | bytes, version: int) -> Call[None]:
    return run_command("PAGE.WRITTEN", name, version)


def list_unwritten_pages(previous_name: str | bytes) -> Call[dict[bytes, int]]:
    return run_query(
        lambda reply: {bytes(name): int(version) for name, version in reply},
        "PAGE.UNWRITTEN",
        previous_name,
    )


def get_commit_number() -> Call[int]:
    return run_query(int, "COMMITNUMBER.GET")


def issue_commit_number() -> Call[int]:
    return run_query(int, "COMMITNUMBER.ISSUE")


def _parse_page(reply: Any) -> Page:
    state, version, data = reply
    return Page(PageState(state.decode()), int(version), None if data is None else bytes(data))
