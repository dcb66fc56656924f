# CLIENT-48: the revert of a conversion wrote the staged value

Class 2. An independent model's test of the operator's tools saw it once, and it then repeated in every run.

**Effect.** A PW holder set a value, and its conversion to EX was cancelled after the grant. A CR reader then got that value as valid, although the
holder had neither released nor converted down.

**Cause.** `LOCK.REVERT` lowered the mode with an ordinary down-conversion, which writes the staged value. The library's withdrawal already kept it.

**Fix.** A revert leaves the lock as it was before the request, so one that ends in PW keeps the value staged.

**Rejected.** `restore_mode` followed by an acknowledged same-mode conversion: a failure of that conversion would not say that the mode has fallen.

**Test.** `tests/regression/clients/revert_publishes_staged_value.py`.

**Cost.** None.
