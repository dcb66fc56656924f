# API-15: `release` beside `end` corrupted a fast slot

**Found by** an independent model's test of the library.

**Symptom.** The thread's next lock could not be released.

**Cause.** The loser of the race marked the handle record as ended, although the free slot kept that record for its next
locks.

**Fix.** A record changes only if, after its load, the slot still has this lock and is not free.

**Test.** `tests/regression/api/concurrent_release_corrupts_fast_slot.py`.

**Cost.** None.

**A wrong first fix** dropped the comparison of the record's slot. A transferred slot keeps its last handle after that
index is reused, so it overwrote the record of another slot. An independent model's history check found that:
`tests/regression/api/fast_lock_handle_is_corrupted.py`.
