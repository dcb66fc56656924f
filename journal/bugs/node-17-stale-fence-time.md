# NODE-17: a lease wait counts from before the fence

**Found by:** an independent model's test of the core.

**Symptom:** A survivor that was paused just after an eviction granted EX up to 68 ms inside the holder's lease.

**Cause:** That of [NODE-1](node-1-stale-loop-time.md), for the reply to a fence.

**Fix:** The same.

**Test:** `tests/regression/node/stale_fence_time.py`: shown in trial 9 before the fix, and in none of 51 after it.

**Cost:** None measured.
