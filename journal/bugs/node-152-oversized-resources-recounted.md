# NODE-152: after a join, a master counted the locks of its oversized names every 100 ms

**Found by** a model-run tester. The fix of [NODE-107](node-107-handover-of-long-queue.md) caused it, so no release has it.

**Symptom.** With 64 tables of 66,000 locks, an idle master used a third of a core and stalled for 40 to 60 ms every 100 ms, or was demoted.

**Cause.** A selection was charged only for the locks that it sealed, so one step counted up to 65,536 locks of each table that stayed. The scan was then repeated after 100 ms.

**Fix.** A selection is charged for each lock that it counts, and leaves its further resources to the next one. If only oversized resources remain, the scan waits 100 ms for each.

**Cost.** A table that has shrunk moves that much later.

**Test.** `HandoverTest.OversizedResourcesAreRecountedRarelyAndDelayNoOther` shows the interval. No test measures the length of the step. In the tester's case the longest request now takes 11 ms (one run).
