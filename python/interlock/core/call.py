"""One call of the application, as a generator of protocol steps."""

from __future__ import annotations

import copy
import re
from collections.abc import Callable, Generator
from typing import TYPE_CHECKING, Any, Generic, NamedTuple, TypeVar

from interlock.core.resp import Argument
from interlock.core.state import Delivery, TransactionState, Waiters

if TYPE_CHECKING:
    from interlock.core.protocol import Protocol

Result = TypeVar("Result")

# A step is a command, which yields its reply or raises its error; or the Waiters to wait among.
Steps = Generator[tuple[Argument, ...] | Waiters, Any, Result]


class FastPath(NamedTuple):
    """The usual course of a call with one round trip, which its driver may prefer to the steps."""

    # Returns the bytes that the steps send first, or None if only the Protocol can tell them. Its
    # argument is the connection's latest transaction.
    prepare_command: Callable[[TransactionState | None], bytes | None]
    # Matches all input that follows the command. A group without a match is still to come.
    reply_pattern: re.Pattern[bytes]
    make_result: Callable[[tuple[bytes, ...]], Any]  # From those groups. It has no side effect.
    apply_result: Callable[[Protocol, Call[Any], Any], object]


class Call(Generic[Result]):
    """After `timeout` seconds, the outcome is that of get_timeout_result(protocol).

    A call is abandoned if its caller stops waiting. It then takes no further step, unless
    is_cancellable is false, and `undo` reverts its effect, even if it had finished.
    make_exit_command replaces the steps once the interpreter has stopped the client's thread.
    Unless is_deferrable, its steps start at once, and call Protocol.wait_for_reverts() themselves.
    """

    def __init__(self, make_steps: Callable[[Protocol, Call[Result]], Steps[Result]], *,
                 timeout: float | None = None,
                 get_timeout_result: Callable[[Protocol], Any] = lambda protocol: None,
                 is_cancellable: bool = True, is_deferrable: bool = True,
                 fast_path: FastPath | None = None,
                 make_exit_command: Callable[[Protocol], tuple[Argument, ...] | None] = (
                     lambda protocol: None)) -> None:
        self.make_exit_command = make_exit_command
        self.fast_path = fast_path
        self.make_steps = make_steps
        self.timeout = None if timeout is None else max(timeout, 0)
        self.get_timeout_result = get_timeout_result
        self.is_cancellable = is_cancellable
        self.is_deferrable = is_deferrable
        self.delivery = Delivery()
        self.undo: Callable[[], Call[None] | None] = lambda: None
        self.notify_caller: Callable[[], object] = lambda: None
        self.steps: Steps[Result] | None = None  # None unless the call is running.
        self.waiters: Waiters | None = None
        self.is_abandoned = False
        self.is_expired = False
        self.is_done = False
        self.error: Exception | None = None
        self._result: Any = None

    def set_outcome(self, result: Any, error: Exception | None = None) -> None:
        if not self.is_done:
            # The traceback of a shared exception would keep the caller's client alive.
            self._result, self.error = result, error and copy.copy(error)
            self.is_done = True
            self.notify_caller()

    def complete_delivery(self) -> bool:
        """For the caller, once is_done. Returns whether it must wake delivery.waiters."""
        if self.is_expired and self.is_cancellable:
            return False  # The end of the revert completes it.
        self.delivery.is_complete = True
        return self.delivery.is_awaited

    def get_result(self) -> Result:
        if self.error is not None:
            raise self.error
        result: Result = self._result
        return result
