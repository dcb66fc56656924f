# API-48: a group stays a part of an ended transaction

Class 2. A model's test gave the lead, and a script then reproduced it.

**Effect.** After `LOCK.GROUP ... TXN` and `TXN.END`, a joined part of the ended transaction gets `DEADLOCK` for a lock of the group.

**Cause.** `LockGroups::record_transaction_end` leaves the group its part, and so the old ID.

**Fix.** The group gets a transaction of its own.

**Test.** `tests/regression/api/owner_outlasts_transaction.py`.

**Cost.** Each such group attaches its locks again. [API-55](api-55-group-in-leave.md) remains.

**Resolution.** [Explicit owners](../lock-owners.md) have replaced groups.
