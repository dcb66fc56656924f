"""Protection against asynchronous exceptions, such as KeyboardInterrupt."""

import dis
import sys
from collections.abc import Callable
from typing import Any, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])

# The operand of RESUME after `yield from`. With it, CPython does not check for signals.
_RESUME_WITHOUT_CHECK = 2


def protect_entry(function: Function) -> Function:
    """No signal handler runs between the call of `function` and its first statement.

    CPython runs handlers at the entry of a function, in loops, and after calls of C functions. An
    exception at the entry of __exit__() precedes any `try`, and would skip the release. No public
    interface prevents that, so this changes CPython's bytecode. Nothing else depends on it.
    """
    if sys.implementation.name != "cpython":
        return function
    code = bytearray(function.__code__.co_code)
    entry = next(item for item in dis.get_instructions(function) if item.opname == "RESUME")
    code[entry.offset + 1] = _RESUME_WITHOUT_CHECK
    function.__code__ = function.__code__.replace(co_code=bytes(code))
    return function
