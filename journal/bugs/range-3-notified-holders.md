# RANGE-3: each range request visited every holder that it overlapped

**Found by** a model-run tester.

**Symptom.** Without a fault, 4,000 staggered writers behind 100,000 readers evicted the master.

**Cause.** The search for holders that need a blocking notice also visited those that had one, unless one arbitrary waiter contained the
request.

**Fix.** Holders are in one tree for each set of notices that they have had. A request searches only the trees that lack its mode, and moves
what it finds. A mask in the inner slots would avoid the moves, but stays linear where long notified ranges alternate with short ones that
have had no notice.

**Cost.** A notice to a range holder costs an erasure and an insertion. The first request still notifies all its blockers in one step, as a
plain one does.

**Test.** `tests/regression/ranges/range_writers_evict_master.py`, `RangeWorkTest.WritersVisitEachReaderOnce`.
