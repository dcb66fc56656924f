# CLIENT-41: release failed in the last finalizers of the interpreter

Class 2. An independent model's test of the clients found it.

**Effect.** If `sys` kept a lock's owner alive, `set_value` and `release` raised `TypeError` in its finalizer, and a persistent lock became an orphan.
On Python 3.13, other owners got `ImportError`.

**Cause.** CPython clears `sys` after the globals of the package's modules, and of `os` and `socket`. The `ImportError` came from annotations of nested functions.

**Fix.** Those annotations are no longer evaluated. An `atexit` handler saves the package's globals, and the four calls that a finalizer may make first restore the cleared ones.
Of a standard module it saves only constants, classes and C functions, since a copy of `sys` would keep the owner alive.

**Rejected.** A second release path that reads no global would duplicate the commands and their encoding.

**Test.** `tests/regression/clients/exit_finalizers.py`.

**Cost.** One more method call for each release.
