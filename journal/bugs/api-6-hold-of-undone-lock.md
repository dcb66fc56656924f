# API-6: *hold at least* confirmed a lock that another call then released

**Found by** an independent model's test of the library.

**Symptom.** One thread got EX from `hold_at_least`, and the timeout of another thread's `acquire_all` released it.

**Cause.** The engine reused a lock whose grant the client could still undo.

**Fix.** [The invariant of pending requests](api-1-stale-mode.md): `hold_at_least` looks the lock up, and then
passes the same check as a conversion. The locks of `acquire_all` are pending until it returns.

**Test.** `tests/regression/api/hold_at_least_reuses_undone_lock.py`.

**Cost.** That of API-1.
