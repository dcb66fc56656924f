# DISK-28: failed starts of the service hid a rollback

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After a rollback and 80 failed starts, running nodes accepted an image that lacked their confirmed write.

**Cause.** A position from before the 64 listed runs is compared by its counters, and each run advanced them.

**Fix.** Only a client's change advances the counters. The start and the end of a run keep the sequence, and the final flush needs a write.
Of two metadata copies with one sequence, the later run wins.

**Test.** `tests/regression/disk/failed_starts_hide_rollback.py`.

**Cost.** None.
