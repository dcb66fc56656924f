"""The scope of each task, and the tasks that await it.

asyncio has no public record of who awaits a task, so this reads its done callbacks. One that is not
recognized adds no task, and therefore causes no false deadlock.
"""

import asyncio
import contextlib
import functools
import types
import weakref
from collections.abc import Iterator
from typing import Any

from interlock.core.state import Scope


class TaskScopes:
    """It keeps no task alive."""

    def __init__(self) -> None:
        self._scopes: weakref.WeakKeyDictionary[object, Scope] = weakref.WeakKeyDictionary()

    def get_current_scope(self) -> Scope:
        task = asyncio.current_task()
        if task not in self._scopes:
            self._scopes[task] = Scope(functools.partial(
                _list_outer_scopes, weakref.ref(self._scopes), weakref.ref(task)))
        return self._scopes[task]


def _list_outer_scopes(scopes_reference: weakref.ref[Any],
                       task_reference: weakref.ref[Any]) -> list[Scope]:
    scopes = scopes_reference() or {}
    futures: list[object] = [task_reference()]
    visited_futures = set(futures)
    for future in futures:
        for callback, _context in getattr(future, "_callbacks", None) or ():
            for dependent in _list_dependents(future, callback):
                if dependent not in visited_futures:
                    visited_futures.add(dependent)
                    futures.append(dependent)
    return [scopes[future] for future in futures[1:] if future in scopes]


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
