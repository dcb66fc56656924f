# API-7: *hold at least* returned a released fast-path lock

**Found by** an independent model's test of the library.

**Symptom.** The call returned `ok` with an old lock ID, and another node got EX.

**Cause.** `find_fast_lock` combined the handle from one load of a slot with the state and token of the slot's next
lock.

**Fix.** It reads the token between two loads of the slot's word, and requires the same handle in both. Each use of a
slot has another handle.

**Test.** `tests/regression/api/hold_at_least_returns_released_fast_lock.py`.

**Cost.** None.
