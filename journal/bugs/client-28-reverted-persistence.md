# CLIENT-28: a reverted conversion left its lock persistent

Class 2. An independent model's test of the clients found it.

**Effect.** A Python conversion with `persistent=True` was cancelled or expired after its grant had arrived. The lock became an orphan at `close()`.

**Cause.** The revert was a `CONVERT`, which cannot end persistence.

**Fix and cost.** The `LOCK.REVERT` of [CLIENT-26](client-26-reverted-conversion.md) also restores the persistence.

**Tests.** `tests/regression/clients/reverted_conversion_stays_persistent.py` and `tests/test_python_reverts.py`.
