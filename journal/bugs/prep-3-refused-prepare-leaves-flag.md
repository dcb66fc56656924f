# PREP-3: refused prepare leaves flag

A model-run tester found it. After a refused prepare, the masters kept the persistent flag. A PR lock was then retained, and a handler's adoption ended another transaction's persistent lock.

**Cause.** `remove_persistence` told only the keeper.

**Fix.** It sends an update, unless that would cost a queued request its position. No decision relies on the flag any more: see [PREP-4](prep-4-interrupted-prepare-hides-lock.md).

**Cost.** One message per lock of a refused prepare.

**Tests.** `PersistentIdentityTest.ReadLockOfRefusedPrepareEndsWithLease`, `tests/regression/prepared/refused_prepare_leaves_master_flag.py`.
