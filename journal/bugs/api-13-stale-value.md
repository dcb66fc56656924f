# API-13: a stale value was valid after a conversion from CR to NL

**Found by** an independent model's check of recorded histories.

**Symptom.** The conversion ended at its timeout in a pause of the node, and `get_value` returned the old value as
valid.

**Cause.** The engine did not learn that the client had ended the request, and kept the old value until the master's
answer.

**Fix.** Every local outcome goes to the engine, which ends the request as at its own timeout and invalidates the value.

**Test.** `tests/regression/api/stale_value_after_down_conversion.py`.

**Cost.** None.
