"""A transaction of the asyncio client."""

from typing import Self

from interlock.aio.connection import Connection
from interlock.aio.context import allow_async_with
from interlock.aio.locks import Lock
from interlock.core import client_calls, lock_calls, prepared_calls
from interlock.core.lock_calls import Request
from interlock.core.resp import Argument
from interlock.handles import TransactionHandle
from interlock.key_range import KeyRange
from interlock.modes import Mode


class Transaction(TransactionHandle[Connection]):
    """As interlock.Transaction, with coroutines."""

    @property
    def id(self) -> str:
        return self._state.id

    async def __aenter__(self) -> Self:
        self._claim_ownership()
        return self

    async def __aexit__(self, _type: object, error: BaseException | None,
                        _traceback: object) -> None:
        has_failed = error is not None
        await self._connection.run_release(
            client_calls.end_transaction(self._state, has_failed, is_block_exit=True), has_failed)

    @allow_async_with
    async def request_lock(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                           timeout: float | None = None, persistent: bool = False,
                           fail_if_retained: bool = False,
                           key_range: KeyRange | None = None) -> Lock:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, self._state, awaits_grant=False)
        return Lock._get_handle(self._connection, await self._connection.run_call(call))

    @allow_async_with
    async def acquire(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                      timeout: float | None = None, persistent: bool = False,
                      fail_if_retained: bool = False,
                      key_range: KeyRange | None = None) -> Lock:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, self._state, awaits_grant=True)
        return Lock._get_handle(self._connection, await self._connection.run_call(call))

    async def hold_at_least(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                            timeout: float | None = None, persistent: bool = False,
                            fail_if_retained: bool = False,
                            key_range: KeyRange | None = None) -> tuple[Lock, Mode | None]:
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        state, prior_mode = await self._connection.run_call(lock_calls.hold_at_least(
            name, request, self._state))
        return Lock._get_handle(self._connection, state), prior_mode

    @allow_async_with
    async def adopt_orphan(self, name: str | bytes, mode: Mode | str, *,
                           key_range: KeyRange | None = None) -> Lock:
        call = lock_calls.request_lock(name, Request.create_adoption(mode, key_range), self._state,
                                       awaits_grant=True)
        return Lock._get_handle(self._connection, await self._connection.run_call(call))

    async def prepare(self, global_id: str | bytes) -> None:
        await self._connection.run_call(prepared_calls.prepare_transaction(self._state, global_id))

    def get_adopted_locks(self) -> list[Lock]:
        return [Lock._get_handle(self._connection, lock) for lock in self._state.adopted_locks]

    async def create_savepoint(self) -> int:
        return await self._connection.run_call(lock_calls.create_savepoint(self._state))

    async def roll_back_to(self, savepoint: int, *, invalidate_value: bool = False) -> None:
        await self._connection.run_call(
            lock_calls.roll_back_to(self._state, savepoint, invalidate_value))

    async def set_label(self, label: str) -> None:
        await self._run_command("TXN.LABEL", label)

    async def set_victim_cost(self, cost: int) -> None:
        await self._run_command("TXN.COST", cost)

    async def attach(self, lock: Lock) -> None:
        await self._run_command("TXN.ATTACH", lock.id)

    async def detach(self, lock: Lock) -> None:
        await self._run_command("TXN.DETACH", lock.id)

    async def end(self, *, orphan: bool = False) -> None:
        self._state.check_explicit_end(orphan)
        await self._connection.run_release(
            client_calls.end_transaction(self._state, orphan=orphan), False)

    async def _run_command(self, *arguments: Argument) -> None:
        await self._connection.run_call(
            client_calls.run_command(*arguments, transaction=self._state))
