# REC-10: orphan calls miss locks that await inheritance

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** Right after `complete_recovery()`, a purge returned no lock, an adoption got `conflict`, and a listing was
incomplete.

**Cause:** A departed member's entries counted as orphans only once they had been inherited.

**Fix:** The registry reports every entry of a departed owner. Listings show it as retained, and purges and adoptions
get `retryable`.

**Test:** `tests/regression/recovery/orphan_calls_miss_locks_after_complete_recovery.py`,
`LockThatAwaitsInheritanceIsNotAbsent`.

**Cost:** One index node on each member for each persistent lock that is no orphan.
