# CLIENT-26: Python's revert of a conversion left traces

Class 2. An independent model's test of the clients found it.

**Effect.** After a cancelled or expired call whose grant had arrived, a rollback left the lock raised.

**Cause.** The revert was a `CONVERT`. That counts as the application's explicit conversion, which no rollback undoes, and cannot end persistence.

**Fix.** The node keeps a lock's state from before each `ASYNC` conversion to the same or a higher mode, and `LOCK.REVERT` restores it. The
library's withdrawal by request number would not do, because a rollback can come between the grant and the revert.

**Tests.** `tests/regression/clients/cancelled_hold_defeats_rollback.py` and `tests/test_python_reverts.py`.

**Cost.** 64 bytes for each such lock. The Python package needs a node of 0.3.1.
