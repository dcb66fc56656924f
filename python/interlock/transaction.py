"""A transaction of the blocking client."""

from typing import Self

from interlock.connection import Connection
from interlock.core import client_calls, lock_calls, prepared_calls
from interlock.core.lock_calls import Request
from interlock.core.resp import Argument
from interlock.handles import TransactionHandle
from interlock.interrupts import protect_entry
from interlock.key_range import KeyRange
from interlock.locks import Lock
from interlock.modes import Mode


class Transaction(TransactionHandle[Connection]):
    """A client's current transaction. Leaving its `with` block ends it. Thread-safe.

    The other locks of the thread that began it, or last entered its block, count as its own.
    """

    @property
    def id(self) -> str:
        # It is empty if the node had not answered when begin_transaction() returned.
        return self._state.id or self._connection.run_call(
            client_calls.get_transaction_id(self._state))

    @protect_entry
    def __enter__(self) -> Self:
        try:
            self._claim_ownership()
            return self
        except BaseException as error:
            self.__exit__(None, error, None)
            raise

    @protect_entry
    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        has_failed = error is not None
        self._connection.run_release(
            lambda: client_calls.end_transaction(self._state, has_failed, is_block_exit=True),
            has_failed)

    def request_lock(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                     timeout: float | None = None, persistent: bool = False,
                     fail_if_retained: bool = False,
                     key_range: KeyRange | None = None) -> Lock:
        """Requests a new lock, and returns at once."""
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, self._state, awaits_grant=False)
        return self._connection.create_handle(call, Lock._get_handle)

    def acquire(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                timeout: float | None = None, persistent: bool = False,
                fail_if_retained: bool = False,
                key_range: KeyRange | None = None) -> Lock:
        """Blocks until a new lock is granted. `timeout` is in seconds."""
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.request_lock(name, request, self._state, awaits_grant=True)
        return self._connection.create_handle(call, Lock._get_handle)

    def hold_at_least(self, name: str | bytes, mode: Mode | str, *, no_wait: bool = False,
                      timeout: float | None = None, persistent: bool = False,
                      fail_if_retained: bool = False,
                      key_range: KeyRange | None = None) -> tuple[Lock, Mode | None]:
        """Reuses or converts the transaction's lock on `name`. Returns it and its prior mode."""
        request = Request(mode, no_wait, timeout, persistent, fail_if_retained, key_range)
        call = lock_calls.hold_at_least(name, request, self._state)
        return self._connection.create_handle(
            call, lambda connection, hold: (Lock._get_handle(connection, hold[0]), hold[1]))

    def adopt_orphan(self, name: str | bytes, mode: Mode | str, *,
                     key_range: KeyRange | None = None) -> Lock:
        """Takes over an orphan, by preference one of this ID, or raises ConflictError."""
        call = lock_calls.request_lock(name, Request.create_adoption(mode, key_range), self._state,
                                       awaits_grant=True)
        return self._connection.create_handle(call, Lock._get_handle)

    def prepare(self, global_id: str | bytes) -> None:
        """Makes the held locks persistent in one durable write.

        Only end() then releases them. The exit of the `with` block leaves them in force.
        """
        self._connection.run_call(prepared_calls.prepare_transaction(self._state, global_id))

    def get_adopted_locks(self) -> list[Lock]:
        """Returns those that Client.adopt_prepared_transaction() took over, by name."""
        return [Lock._get_handle(self._connection, lock) for lock in self._state.adopted_locks]

    def create_savepoint(self) -> int:
        return self._connection.run_call(lock_calls.create_savepoint(self._state))

    def roll_back_to(self, savepoint: int, *, invalidate_value: bool = False) -> None:
        """Releases the locks that were requested since `savepoint`, and undoes hold_at_least()."""
        self._connection.run_call(lock_calls.roll_back_to(self._state, savepoint, invalidate_value))

    def set_label(self, label: str) -> None:
        """Sets the text that operators see."""
        self._run_command("TXN.LABEL", label)

    def set_victim_cost(self, cost: int) -> None:
        """The transaction with the lowest cost is the preferred deadlock victim."""
        self._run_command("TXN.COST", cost)

    def attach(self, lock: Lock) -> None:
        """Counts a lock from Client.acquire() as this transaction's in deadlock detection."""
        self._run_command("TXN.ATTACH", lock.id)

    def detach(self, lock: Lock) -> None:
        self._run_command("TXN.DETACH", lock.id)

    @protect_entry
    def end(self, *, orphan: bool = False) -> None:
        """Cancels the pending requests, and releases the locks. Does nothing a second time.

        With `orphan`, the persistent locks stay in force as orphans.
        """
        self._state.check_explicit_end(orphan)
        self._connection.run_release(
            lambda: client_calls.end_transaction(self._state, orphan=orphan), False)

    def _run_command(self, *arguments: Argument) -> None:
        self._connection.run_call(client_calls.run_command(*arguments, transaction=self._state))
