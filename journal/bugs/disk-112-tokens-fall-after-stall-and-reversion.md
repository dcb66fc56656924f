# DISK-112: tokens fell after a stall of Ceph and a reversion of the voters

**Found by** a model-run tester.

**Symptom.** A node started on the reverted voters, and repeated epochs that it had used.

**Cause.** The node wrote its own file only after the storage had confirmed a stamp.

**Fix.** It writes the position of each new record, also while it waits for the storage.

**Cost.** None.

**Test.** `tests/regression/disk/tokens_fall_after_stall_and_reversion.py`, and the other cases of `pytest --bug DISK-112`.
