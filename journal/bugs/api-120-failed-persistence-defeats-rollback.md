# API-120: a failed request for persistence kept a rollback from lowering the lock

**Found by** a model-run tester.

**Symptom.** A conversion to the held mode with `persistent` timed out. A rollback then kept the mode that *hold at
least* had raised. The tester's fuzzer of the write barrier showed it, also in 0.5.0.

**Cause.** The client recorded every conversion that raises no mode as an explicit one at its call, although this one
can fail.

**Fix.** It is recorded with its grant.

**Test.** `tests/regression/api/failed_persistence_defeats_rollback.py`.

**Cost.** None.
