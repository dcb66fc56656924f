# CLIENT-27: a release in a finalizer left an orphan

Class 2. An independent model's test of the clients found it.

**Effect.** `release` in `__del__` did not release a persistent lock, in a reference cycle or at the interpreter's exit.

**Cause.** The collector runs weak reference callbacks before finalizers, so the connection closed first. A release on the client's own
thread could also be overtaken by the close. At exit, that thread no longer runs.

**Fix.** The connection's finalizer creates an object whose destruction closes it, which follows all finalizers of the cycle. That close waits
for releases on the client's thread. At exit, the finalizer writes its command to the socket itself, and waits for an `ECHO` behind it.

**Tests.** `tests/regression/clients/finalizer_release_leaves_orphan.py` and `test_finalizer_ends_its_transaction`.

**Cost.** A hung node delays such an exit by 10 s. If a daemon thread was stopped inside a large command, the release raises `ConnectionClosedError`.
