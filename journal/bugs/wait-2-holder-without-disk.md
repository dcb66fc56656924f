# WAIT-2: a request waited for a holder without a disk path

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** A request behind a holder's pending write waited 13.6 to 30 s.

**Cause.** The holder's node had no request to refuse, so it sent no stall notice. It also counted from the lapse of its
lease, which can be 60 s after the failure.

**Fix.** The rule of [WAIT-1](wait-1-short-timeouts.md). A disk failure counts from the missed renewal.

**Test.** The two cases of WAIT-2 in `tests/regression`, and `CountsDiskOutageFromTheMissedRenewal`.

**Cost.** See WAIT-1.

**Missed at first.** Only the failing node counted its missed renewals. An independent model's review showed a wait of
15 s if that node was evicted before 7.5 s (`tests/regression/waits/eviction_restarts_failure_clock.py`). Each member now
also counts the others' heartbeats.
