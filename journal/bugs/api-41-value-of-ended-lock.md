# API-41: an ended fast-path lock still returned its value

**Found by** an independent model's test of the clients.

**Symptom.** `get_value` gave old bytes as valid, instead of `invalid_argument`.

**Cause.** A lock that moved from its fast slot to the engine lost its transaction in the handle table, so it seemed to
outlive it.

**Fix.** The record keeps the transaction, which has a record from its beginning.

**Test.** `tests/regression/api/ended_fast_lock_returns_stale_value.py`.

**Cost.** None.
