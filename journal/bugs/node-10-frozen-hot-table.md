# NODE-10: requests for a frozen hot table stall its master

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** With 20,000 readers deferred on a frozen table, 20,000 writers stalled its master for about 3 s.

**Cause.** Each blocked request copied the whole list of deferred requests. The fix of ORDER-1 moved those that can wait to the suspended
list, so the script passed. Try-locks and NL requests stayed, and caused the same stall.

**Fix.** The first pass suspends those too, so each deferred request is copied once after any request is queued.

**Test.** `tests/regression/node/frozen_hot_table_stalls_master.py`, with and without `--null-locks`. The longest unrelated wait with that option fell
from 3.3 s to 0.01 s. The script also found [NODE-25](node-25-demotion-in-recovery.md).

**Cost.** None.
