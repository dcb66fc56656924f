# REC-1: a handler's write follows its successor's recovery

**Found by:** an independent model's test of suspected wrong answers.

**Symptom:** An attached handler destroyed its queue with a write in flight. A standby completed the recovery, and the
write then replaced a committed one.

**Cause:** The recovery passed on when the queue unsubscribed, although its process could still write.

**Fix:** A recovery is a write lock of the process that has polled its request. It passes on only after that process and
its writes have ended. The same process gets it again if it subscribes again.

**Test:** `tests/regression/recovery/handler_write_lands_after_recovery.py`, `RecoveryStaysWithItsProcessUntilThatEnds`.

**Cost:** A handler that gives up must leave or exit, as the guide already said.

**Rejected:** Waiting only for that queue's writes. The process can also write through blocking calls and other queues.
