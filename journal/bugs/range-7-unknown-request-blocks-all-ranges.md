# RANGE-7: a paused master's queued range request delayed disjoint ranges

**Found by** a model-run tester.

**Symptom.** After the demotion of a master that had queued for [0, 10), a waiter for [100, 110) was granted only after that node's
eviction.

**Cause.** `kUnknownRequest` applied to the whole resource, while the excluded modes applied by range.

**Fix.** It applies by range too. A request can be behind only overlapping ones, and a known request between the two stays queued and so
keeps the order.

**Cost.** None.

**Test.** `tests/regression/ranges/paused_waiter_blocks_disjoint_range.py`,
`RangeLockTest.QueuedRequestOfPausedMasterDelaysOnlyOverlappingWaiters`.
