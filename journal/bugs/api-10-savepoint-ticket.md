# API-10: a rollback lowered a lock below its mode at the savepoint

**Found by** an independent model's test of the library.

**Symptom.** A lock with PR at the savepoint had CR after the rollback.

**Cause.** A savepoint without new requests reused the previous mark with its old ticket. So an older explicit
conversion counted as a later one.

**Fix.** A reused mark gets the current ticket. That is also right for its first use, since no request lies between the
two.

**Test.** `tests/regression/api/rollback_lowers_below_savepoint_mode.py`.

**Cost.** None.

**Rejected.** A new mark for each savepoint: a transaction with a savepoint per statement would grow without taking a
lock.
