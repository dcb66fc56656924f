# API-9: a rollback lowered a lock that another transaction held

**Found by** an independent model's test of the library.

**Symptom.** A transaction raised an attached cached lock, detached it and rolled back. The next transaction lost its
EX.

**Cause.** *Hold at least* treated an attached lock as the transaction's own, although neither its mode nor its lifetime
is the transaction's.

**Fix.** *Hold at least* ignores attached locks, and takes a lock of its own.

**Test.** `tests/regression/api/rollback_lowers_detached_lock.py`. Its second transaction now waits for the first, so it
retries after the rollback.

**Cost.** A request that conflicts with the transaction's own attached lock gets `deadlock`, like any second lock.
