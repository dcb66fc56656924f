# WAIT-3: a request waited for a silent waiter or witness

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** With a suspicion timeout of 30 s, a request waited that long for a paused node's queued request, or for an
unreachable witness.

**Cause.** Only silent masters and holders were known wait sources.

**Fix.** The rule of [WAIT-1](wait-1-short-timeouts.md).

**Test.** The three cases of WAIT-3 in `tests/regression`, and `EndsWaitBehindQueuedRequestOfPausedNode`.

**Cost.** See WAIT-1.
