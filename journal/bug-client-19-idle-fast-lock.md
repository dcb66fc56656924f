# CLIENT-19: the idle timeout ignored fast-path locks

**Found by** an independent model's test of earlier leads.

**Symptom.** An idle transaction kept CW on a hot table, and blocked DDL.

**Cause.** The monitor scanned only the locks that the engine knew.

**Fix.** It also reads the fast slots of the process.

**Test.** `tests/bugs/leads_locks/idle_timeout_ignores_fast_lock.py`.

**Cost.** None.
