# API-16: two conversions failed, and the first one stayed

**Found by** an independent model's check of recorded histories.

**Symptom.** The lock kept PW after both conversions from CR had timed out.

**Cause.** The dispatcher can withdraw only a lock's latest conversion.

**Fix.** [The invariant of pending requests](api-1-stale-mode.md) refuses the second conversion.

**Test.** `tests/regression/api/failed_conversion_keeps_new_mode.py`.

**Cost.** That of API-1.
