# REC-29: an orphan is adopted before a failed node's recovery

**Found by** an independent model's test of the core.

**Symptom.** A client adopted an EX orphan and wrote, and a recovery handler's replay then overwrote that write. The orphan was left
by a handler that had died, or by an unacknowledged release on another failed node. A purge succeeded too, and a successor handler's
`release_retained_lock` reported success for a lock that stayed.

**Cause.** A master refused the adoption of an orphan beside a retained lock that it knew, but not on a frozen resource, whose
retained locks it does not know. A dead handler's orphan did not count as retained.

**Fix.** Only a recovery handler gets a grant on a frozen resource. An orphan counts as retained until the handler of its former holder
has completed, and `release_retained_lock` fails on it with `conflict`.

**Test.** `orphan_adopted_before_recovery.py`, `outdated_orphan_bypasses_retention.py` and `successor_release_leaves_orphan.py` in `tests/regression/recovery`.

**Cost.** The adoption of an orphan whose master has failed can wait for that recovery, like any other request.
