"""Coroutines that `async with` accepts directly."""

import functools
from collections.abc import Callable, Coroutine, Generator
from contextlib import AbstractAsyncContextManager
from typing import Any, ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Resource = TypeVar("Resource", bound=AbstractAsyncContextManager[Any])


class ContextCoroutine(Coroutine[Any, Any, Resource]):
    """`async with coroutine` means `async with await coroutine`."""

    def __init__(self, coroutine: Coroutine[Any, Any, Resource]) -> None:
        self._coroutine = coroutine

    def __await__(self) -> Generator[Any, None, Resource]:
        return self._coroutine.__await__()

    def send(self, value: Any) -> Any:
        return self._coroutine.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._coroutine.throw(*exception)

    def close(self) -> None:
        self._coroutine.close()

    async def __aenter__(self) -> Resource:
        self._resource = await self._coroutine
        await self._resource.__aenter__()
        return self._resource

    async def __aexit__(self, *exception: Any) -> None:
        await self._resource.__aexit__(*exception)


def allow_async_with(function: Callable[Parameters, Coroutine[Any, Any, Resource]]
                     ) -> Callable[Parameters, ContextCoroutine[Resource]]:
    @functools.wraps(function)
    def call_function(*arguments: Parameters.args,
                      **options: Parameters.kwargs) -> ContextCoroutine[Resource]:
        return ContextCoroutine(function(*arguments, **options))

    return call_function
