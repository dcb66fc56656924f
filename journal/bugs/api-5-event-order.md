# API-5: one lock's grants arrived out of order

**Found by** an independent model's test of the library.

**Symptom.** The events were NL, EX instead of EX, NL.

**Cause.** An outcome that the client made itself bypassed the grants that waited for the lease.

**Fix.** Local outcomes take the same path as the engine's events. An outcome that is due first ends the earlier
requests of its lock, in order. [The invariant of pending requests](api-1-stale-mode.md) also refuses the conversion
of the original case.

**Test.** `tests/regression/api/abandoned_conversion_overtakes_deferred_grant.py`.

**Cost.** None.
