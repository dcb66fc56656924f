# CLIENT-11: the idle timeout ended a process inside a call

**Found by** an independent model's test of the operator's tools.

**Symptom.** `query_resource` waited for a paused peer, and returned `fenced`.

**Cause.** Only disk operations and lock requests counted as waits.

**Fix.** A session that sleeps in any blocking call counts too.

**Test.** `tests/regression/clients/idle_timeout_during_call.py`.

**Cost.** None.
