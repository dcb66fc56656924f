# DL-5: a deferred down-conversion hid the mode that it keeps

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** A cycle through a lock that converted from EX to PR behind a write was broken only when the paused disk
resumed, after 5 s.

**Cause.** Detection ignored the whole lock, although only the mode that it gives up depends on the disk.

**Fix.** The lock counts with the strongest mode that both its old and its new mode cover.

**Test.** `tests/regression/deadlock/deferred_down_conversion_hides_deadlock.py`.

**Cost.** None.
