# API-36: *hold at least* was refused after a down-conversion had returned

**Found by** an independent model's test of the clients.

**Symptom.** In a disk pause it gave `invalid_argument`, although no request was pending.

**Cause.** The engine counted a down-conversion that waited for writes as pending.

**Fix.** [The request waits behind that conversion](api-4-lost-down-conversion.md).

**Test.** `tests/regression/api/hold_after_expired_down_conversion.py`.

**Cost.** None.
