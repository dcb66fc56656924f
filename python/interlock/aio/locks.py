"""A lock of the asyncio client."""

from dataclasses import dataclass
from typing import Self

from interlock.aio.connection import Connection
from interlock.core import client_calls, lock_calls, page_calls
from interlock.core.lock_calls import Request
from interlock.handles import LockHandle
from interlock.modes import Mode


class Lock(LockHandle[Connection]):
    """As interlock.Lock, with coroutines."""

    async def __aenter__(self) -> Self:
        self._claim_ownership()
        return self

    async def __aexit__(self, _type: object, error: BaseException | None,
                        _traceback: object) -> None:
        has_failed = error is not None
        await self._connection.run_release(
            lock_calls.release_lock(self._state, has_failed, is_block_exit=True), has_failed)

    async def get_mode(self) -> Mode | None:
        """Returns the held mode, or None unless the lock is held and the lease is valid."""
        self._finish_exchange()
        return self._state.get_held_mode() if await self._connection.is_lease_valid() else None

    async def wait_for_grant(self, timeout: float | None = None) -> bool:
        is_granted = await self._connection.run_call(
            lock_calls.wait_for_grant(self._state, timeout))
        if is_granted:
            self._finish_exchange()
        return is_granted

    async def wait_until_queued(self) -> bool:
        return await self._connection.run_call(lock_calls.wait_until_queued(self._state))

    async def request_conversion(self, mode: Mode | str, *, no_wait: bool = False,
                                 timeout: float | None = None, persistent: bool = False,
                                 fail_if_retained: bool = False) -> None:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained)
        self._finish_exchange()
        await self._connection.run_call(
            lock_calls.request_conversion(self._state, request, awaits_grant=False))

    async def convert(self, mode: Mode | str, *, no_wait: bool = False,
                      timeout: float | None = None, persistent: bool = False,
                      fail_if_retained: bool = False) -> None:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained)
        self._finish_exchange()
        await self._connection.run_call(lock_calls.request_conversion(
            self._state, request, awaits_grant=True))
        self._finish_exchange()

    async def cancel(self) -> bool:
        return await self._connection.run_call(client_calls.run_query(bool, "CANCEL", self.id))

    async def release(self, *, orphan: bool = False) -> None:
        await self._connection.run_release(
            lock_calls.release_lock(self._state, orphan=orphan), False)

    async def get_fencing_token(self) -> int:
        return await self._connection.run_call(client_calls.run_query(int, "LOCK.TOKEN", self.id))

    async def get_value(self) -> bytes | None:
        return await self._connection.run_call(lock_calls.get_value(self._state))

    async def set_value(self, value: bytes) -> None:
        await self._connection.run_call(lock_calls.set_value(self._state, value))

    async def get_page(self) -> page_calls.Page:
        """Needs a mode above CR."""
        return await self._connection.run_call(page_calls.get_page(self._state))

    async def set_page(self, data: bytes, version: int, *, is_on_disk: bool = False) -> None:
        """Needs PW or EX. The page passes on when the lock is released or converted down."""
        await self._connection.run_call(page_calls.set_page(self._state, data, version, is_on_disk))

    def _finish_exchange(self) -> None:
        if call := lock_calls.finish_exchange(self._state):
            self._connection.run_without_suspending(call, lock_calls.EXCHANGE_TIMEOUT)


@dataclass(frozen=True)
class BlockingNotice:
    """`lock` blocks another request, for `blocked_mode`."""

    lock: Lock
    blocked_mode: Mode
