# REC-36: a handler's adoption gets `conflict` from a delegation

**Found by** a model's review of the fix of [REC-31](rec-31-adoption-in-higher-mode.md).

**Symptom.** The adoption of a retained CW in PW failed beside an unused CW or CR delegation of a survivor.

**Cause.** An adoption is never queued, and a deferred one was retried only when a rebuild advanced. So the master could not wait for a recall.

**Fix.** The master recalls the revocable locks, defers the adoption, and retries it after 1 ms.

**Tests.** `HigherModeWaitsForRecallOfIdleDelegation`, and `tests/regression/recovery/higher_adoption_leaves_stale_value.py`, which no longer repeats an adoption.

**Cost.** Such an adoption waits until a silent holder of a delegation answers or is evicted.
