# REC-9: an adoption is granted beside an orphan

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** After a recovery, the handler's EX and the failed keeper's EX orphan both held one name.

**Cause:** The adoption skipped orphan entries, and became a plain lock.

**Fix:** The keeper's recoverer can adopt such an entry, by the rule of [REC-5](rec-5-adoption-of-another-lock.md).
On any other node, an adoption that conflicts with a retained persistent lock gets `retryable`.

**Test:** `tests/regression/recovery/adopt_lock_grants_beside_orphan.py`, `TakesOverOrphanOfFailedKeeper`.

**Cost:** None.

**Review:** a model's test showed that a match by name then destroyed an orphan which the failed node only kept. Such an
orphan is now adopted only in its own transaction, and any other conflicting adoption gets `retryable`.
