# CLIENT-41: release fails in the last finalizers of the interpreter

Class 2, open. An independent model's test of the clients found it.

**Effect.** If `sys` keeps a lock's owner alive, `set_value` and `release` raise `TypeError` in its finalizer, and a persistent lock becomes an orphan.
On Python 3.13, other owners got `ImportError`.

**Cause.** CPython clears `sys` after the globals of the package's modules. The `ImportError` came from annotations of nested functions.

**Partial fix.** Those annotations are no longer evaluated. The rest needs a release path that reads no module global, which has not been attempted.

**Test.** `tests/bugs/clients/exit_finalizers.py`, which is expected to fail.
