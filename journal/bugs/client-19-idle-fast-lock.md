# CLIENT-19: the idle timeout ignored fast-path locks

**Found by** an independent model's test of earlier leads.

**Symptom.** An idle transaction kept CW on a hot table, and blocked DDL.

**Cause.** The monitor scanned only the locks that the engine knew.

**Fix.** It also reads the fast slots of the process.

**Test.** `tests/regression/clients/idle_timeout_ignores_fast_lock.py`.

**Cost.** None.

**Regression.** An independent model's test then showed that a busy process was terminated if its calls only reused a fast-path
lock, since the node saw none of them. Each call now sets `ClientHeader::has_made_call`.
`tests/regression/clients/busy_fast_lock_holder_is_terminated.py` shows it.
