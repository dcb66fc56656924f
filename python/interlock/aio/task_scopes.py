"""The scope of each task, and the tasks that await it.

asyncio has no public record of who awaits a task, so this reads its done callbacks. One that is not
recognized adds no task, and therefore causes no false deadlock.
"""

import asyncio
import contextlib
import functools
import types
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from interlock.core.state import Scope
from interlock.core.wait_table import MAX_IMMEDIATE_WAIT_COUNT

ChangeHandler = Callable[[Iterable[Scope]], None]

# The iterations of the event loop within which a task that polls awaits its children again.
REPEAT_COUNT = 6


class TaskScopes:
    """It keeps no task alive.

    handle_change(scopes) runs before the next step of a task that has stopped awaiting `scopes`.
    """

    def __init__(self, handle_change: ChangeHandler) -> None:
        self._handle_change = handle_change
        self._scopes: weakref.WeakKeyDictionary[object, Scope] = weakref.WeakKeyDictionary()

    def get_current_scope(self) -> Scope:
        return self._get_scope(asyncio.current_task())

    def transfer_members(self, task: object, outer_task: object) -> None:
        for member in list(self._scopes[task].members):
            member.enter_scope(self._get_scope(outer_task))

    def _get_scope(self, task: Any) -> Scope:
        if task not in self._scopes:
            self._scopes[task] = Scope(functools.partial(
                _list_outer_scopes, weakref.ref(self._scopes), weakref.ref(task),
                self._handle_change))
            if transfer := _find_block_transfer(task):
                transfer.clients.add(self)
        return self._scopes[task]


class _BlockTransfer:
    """A done callback that passes the open blocks of a task to the caller of its wait_for().

    Since Python 3.12, wait_for() runs a coroutine in the caller's task, with the same effect.
    """

    def __init__(self, outer_task: object) -> None:
        self.clients: weakref.WeakSet[TaskScopes] = weakref.WeakSet()
        self._outer_task = outer_task

    def __call__(self, task: object) -> None:
        for scopes in list(self.clients):
            scopes.transfer_members(task, self._outer_task)


def _find_block_transfer(task: Any) -> _BlockTransfer | None:
    """Adds one unless `task` has one. Returns None unless wait_for() awaits `task`."""
    callbacks = [callback for callback, _context in getattr(task, "_callbacks", None) or ()]
    for callback in callbacks:
        if isinstance(callback, _BlockTransfer):
            return callback
    if len(callbacks) == 1 and isinstance(callbacks[0], functools.partial):
        for future in _list_awaiting_futures(task):
            if isinstance(future, asyncio.Task):
                task.add_done_callback(transfer := _BlockTransfer(future))
                return transfer
    return None


class _FutureWatcher:
    """A done callback of a future through which other tasks await `scopes`."""

    def __init__(self, handle_change: ChangeHandler) -> None:
        self.handle_change = handle_change
        self.scopes: weakref.WeakSet[Scope] = weakref.WeakSet()

    def __call__(self, _future: object) -> None:
        self._report_change(REPEAT_COUNT if len(self.scopes) <= MAX_IMMEDIATE_WAIT_COUNT else 0)

    def _report_change(self, repeat_count: int) -> None:
        self.handle_change(list(self.scopes))
        if repeat_count:
            asyncio.get_running_loop().call_soon(self._report_change, repeat_count - 1)


def _watch_future(future: asyncio.Future[Any], handle_change: ChangeHandler) -> _FutureWatcher:
    callbacks = list(getattr(future, "_callbacks", None) or ())
    for callback, _context in callbacks:
        if isinstance(callback, _FutureWatcher) and callback.handle_change == handle_change:
            return callback
    watcher = _FutureWatcher(handle_change)
    # The watcher must run first. The other callbacks keep their order.
    for callback, _context in callbacks:
        future.remove_done_callback(callback)
    future.add_done_callback(watcher)
    for callback, context in callbacks:
        future.add_done_callback(callback, context=context)
    return watcher


def _list_outer_scopes(scopes_reference: weakref.ref[Any], task_reference: weakref.ref[Any],
                       handle_change: ChangeHandler) -> list[Scope]:
    scopes = scopes_reference() or {}
    task = task_reference()
    futures = _list_awaiting_futures(task)
    outer_scopes = [scopes[future] for future in futures
                    if future in scopes and scopes[future].members]
    for future in futures if outer_scopes else ():
        if not isinstance(future, asyncio.Task):  # A task ends after the future that it awaits.
            _watch_future(future, handle_change).scopes.add(scopes[task])
    return outer_scopes


def _list_awaiting_futures(task: Any) -> list[asyncio.Future[Any]]:
    """Returns the tasks and other futures that await `task`, directly or not, the nearest first."""
    futures = [task]
    visited_futures = {task}
    for future in futures:
        for callback, _context in getattr(future, "_callbacks", None) or ():
            for dependent in _list_dependents(future, callback):
                if dependent not in visited_futures:
                    visited_futures.add(dependent)
                    futures.append(dependent)
    return futures[1:]


def _list_dependents(future: object, callback: object) -> Iterator[asyncio.Future[Any]]:
    """Yields the task that `callback` wakes when `future` is done, or the futures that it sets."""
    for value in _list_bound_values(callback):
        if isinstance(value, asyncio.Task):
            if getattr(value, "_fut_waiter", None) is future:
                yield value
        elif isinstance(value, asyncio.Future) and not value.done():
            yield value


def _list_bound_values(callback: object) -> Iterator[object]:
    owner = getattr(callback, "__self__", None)
    if isinstance(owner, asyncio.TaskGroup):
        yield getattr(owner, "_on_completed_fut", None)  # Set while the group's exit waits.
    elif isinstance(owner, asyncio.Task):
        yield owner
    elif hasattr(owner, "_todo") and _is_asyncio_function(callback):  # as_completed() since 3.13
        if len(getattr(owner, "_todo")) == 1:
            yield from getattr(getattr(owner, "_done", None), "_getters", ())
    elif isinstance(callback, functools.partial) and _is_asyncio_function(callback.func):
        yield from callback.args  # wait_for()
    elif isinstance(callback, types.FunctionType) and _is_asyncio_function(callback):
        variables = _get_closure_variables(callback)
        # A wait for the first of several futures depends on none of them.
        if "return_when" in variables:  # wait()
            if variables["return_when"] != asyncio.FIRST_COMPLETED or variables.get("counter") == 1:
                yield variables.get("waiter")
        elif "todo" in variables:  # as_completed()
            if len(variables["todo"]) == 1:
                yield from getattr(variables.get("done"), "_getters", ())
        else:  # gather(), shield()
            yield variables.get("outer")


def _get_closure_variables(function: types.FunctionType) -> dict[str, Any]:
    variables = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
        with contextlib.suppress(ValueError):  # The cell is empty.
            variables[name] = cell.cell_contents
    return variables


def _is_asyncio_function(function: object) -> bool:
    return getattr(function, "__module__", None) == "asyncio.tasks"
