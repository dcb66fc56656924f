# REC-11: a handler cannot adopt its predecessor's lock

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** The successor of a dead handler got `conflict` from `adopt_lock`, and `retryable` from `adopt_orphan`.

**Cause:** The adopted lock had become a member's orphan beside the retained lock, and each blocked the adoption of the
other.

**Fix:** `adopt_lock` claims an orphan whose tombstone shows that it came from a member under recovery.

**Test:** `tests/regression/recovery/successor_handler_cannot_adopt.py`, `TakesOverOrphanOfEarlierHandler`.

**Cost:** None.
