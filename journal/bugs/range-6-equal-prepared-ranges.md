# RANGE-6: equal prepared ranges

A model-run tester found it. 60,000 prepared locks on one range evicted the keeper and its successor.

**Cause.** Equal ranges had equal hashes in an open-addressing index.

**Fix.** Locks with equal name, range and mode form one list, and only its front is indexed.

**Cost.** None.

**Tests.** `LockStoreTest.FindsExactlyTheEqualAndTheOverlappingRanges`, `tests/regression/ranges/equal_prepared_ranges_evict_keeper.py`.
