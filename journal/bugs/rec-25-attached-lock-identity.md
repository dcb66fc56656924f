# REC-25: an orphan has the ID of a transaction to which it was once attached

**Found by** an independent model's test of the core.

**Symptom.** A persistent lock outside any transaction was attached while that transaction's label changed. Its later orphan
was missing from a listing by its own ID, and a purge of the ended transaction released it.

**Cause.** Each publication took the ID of the transaction to which the lock was attached, and a detachment published nothing.
The fix of REC-17 added the label's path. A grant or conversion during an attachment or a `LOCK.GROUP` had the same effect before.

**Fix.** An attachment changes neither the ID nor the label of a persistent lock. Publishing at each detachment instead would
leave the wrong ID after a failure just then.

**Test.** `tests/regression/recovery/label_moves_attached_orphan.py`, `grouped_grant_moves_orphan.py`, `AttachmentChangesNoTransactionOfOrphan`. The simulator's model had
accepted either ID, and now requires the lock's own.

**Cost.** A lock that becomes persistent while it is attached is no longer found by that transaction's ID.
