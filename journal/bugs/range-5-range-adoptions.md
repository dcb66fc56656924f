# RANGE-5: range adoptions

A model-run tester found it. Of 30,000 adoptions of ranges on one name, 24,000 failed after 15 s.

**Cause.** Each claim scanned every stored lock of the name.

**Fix.** The keeper has an interval tree for each name and mode. All are granted in 0.5 s.

**Cost.** A tree node of about 650 bytes for a name with two or more distinct ranges in one mode.

**Tests.** `LockStoreTest.FindsExactlyTheEqualAndTheOverlappingRanges`, `tests/regression/ranges/range_adoptions_stall_recovery.py`.
