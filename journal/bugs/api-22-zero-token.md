# API-22: a conversion from EX to PW reported token 0

**Found by** an independent model's test of earlier leads.

**Symptom.** It happened if the conversion ended at its timeout, in a pause of the node or behind a write.

**Cause.** The client and the dispatcher made those events without a token.

**Fix.** The dispatcher reads it from the engine. The client keeps the token of each received grant, also that of an
upgrade right.

**Test.** `tests/regression/api/down_conversion_event_has_zero_token.py`.

**Cost.** 8 of the 40 bytes per handle.
