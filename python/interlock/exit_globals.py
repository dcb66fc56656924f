"""The globals of this package, for the finalizers that run after CPython has set them to None.

It clears the modules in reverse order of their import, and `sys` after all of them.
"""

import atexit
import sys
import types
from collections.abc import Callable
from typing import Any

from interlock.interrupts import protect_entry

# Pairs of a module's namespace and its values at the exit.
SavedGlobals = list[tuple[dict[str, Any], dict[str, Any]]]

_saved_globals: SavedGlobals = []


class FinalizerSupport:
    """A base class, since CPython clears neither classes nor default arguments."""

    @protect_entry
    def restore_globals(self, saved_globals: SavedGlobals = _saved_globals,
                        is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        """Must precede a method's first use of a global. Before the exit, it runs no handler."""
        if saved_globals and is_finalizing():
            for namespace, values in saved_globals:
                for name, saved_value in values.items():
                    value = namespace.get(name)
                    if value is None or getattr(value, "__name__", "") is None:
                        namespace[name] = saved_value


def _is_own_module(module: object) -> bool:
    return isinstance(module, types.ModuleType) and module.__name__.startswith("interlock.")


def _copy_value(value: object) -> object:
    """Replaces a standard module with those of its attributes that keep no other object alive."""
    if not isinstance(value, types.ModuleType) or _is_own_module(value):
        return value
    return types.SimpleNamespace(**{
        name: attribute for name, attribute in vars(value).copy().items()
        if isinstance(attribute, (int, float, type, types.BuiltinFunctionType))})


@atexit.register
def _save_globals() -> None:
    for module_name, module in sys.modules.copy().items():
        if module_name.startswith("interlock.") and not hasattr(module, "__path__"):
            namespace = vars(module)
            _saved_globals.append(
                (namespace, {name: _copy_value(value) for name, value in namespace.items()}))
