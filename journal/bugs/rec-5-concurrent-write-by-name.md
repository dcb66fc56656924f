# REC-5, another case: a CW adoption takes another failed node's lock

**Found by** a model's review of the fixes to recovery.

**Symptom.** A handler with two recoveries adopted CW by name for one, and replaced the persistent CW of the other.

**Cause.** CW matched by name in every running recovery, although several members can have used that mode.

**Fix.** With several recoveries, CW matches only after a listing of its owner, as CR and PR do.

**Test.** `ConcurrentWriteByNameLeavesLockOfOtherFailedMember`.

**Cost.** Such an adoption without a listing or a joined transaction is plain, and leaves an orphan.
