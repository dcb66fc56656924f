# REC-17: an orphan has an outdated label

**Found by** an independent model's test of recovery and orphans.

**Symptom.** After a node's failure, an orphan had the label from the time of its grant.

**Cause.** A registry entry was published only when its mode changed.

**Fix.** A new label publishes the transaction's persistent locks again, in slices if the transaction is large. The
change has no acknowledgement, so a failure just after it can still leave the old label.

**Test.** `tests/regression/recovery/orphan_has_outdated_label.py`, `FailedMembersLocksHaveLatestLabel`.

**Cost.** One message for each persistent lock and member when a label changes.
