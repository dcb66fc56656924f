# API-17: a failed conversion left its lock persistent

**Found by** an independent model's review of the design.

**Symptom.** The process exited, and left an orphan.

**Cause.** The withdrawal of a grant restored only the mode.

**Fix.** It also removes the persistence that the conversion has added.

**Test.** `tests/regression/api/failed_conversion_stays_persistent.py`.

**Cost.** None.
