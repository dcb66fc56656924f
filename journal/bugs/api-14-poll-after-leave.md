# API-14: `poll` aborted after a concurrent `leave`

**Found by** an independent model's test of the library.

**Symptom.** A pool invariant failed within ten trials.

**Cause.** A call that awaited the engine's reply freed its operation after a local `fenced`. The engine still sent its
event.

**Fix.** No call awaits a reply to an operation that has events. *Hold at least* uses a lookup without events, and a
conversion needs no reply.

**Test.** `tests/regression/api/poll_aborts_after_concurrent_leave.py`.

**Cost.** None.
