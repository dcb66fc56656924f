# API-27: a rollback blocked for 7.5 s per raised lock

**Found by** an independent model's check of recorded histories.

**Symptom.** With four locks it exceeded the 10 s bound in a disk outage.

**Cause.** It awaited each down-conversion before it submitted the next.

**Fix.** It submits batches of 256. After a batch has stalled, it submits the rest without waiting. The client knows the
modes, so it needs no reply from a hung node.

**Test.** `tests/regression/api/rollback_exceeds_bound.py`.

**Cost.** None.
