# API-48: a group stays a part of an ended transaction

Class 2, open. A model's test gave the lead, and a script then reproduced it.

**Effect.** After `LOCK.GROUP ... TXN` and `TXN.END`, a joined part of the ended transaction gets `DEADLOCK` for a lock of the group.

**Cause.** `LockGroups::record_transaction_end` leaves the group its part, and so the old ID.

**Fix.** None has been attempted. The group needs a new transaction, which the node can refuse. `LOCK.DEPEND` has no such effect, and the Python client now uses that.

**Test.** `tests/bugs/clients/group_outlasts_transaction.py`, which is expected to fail.
