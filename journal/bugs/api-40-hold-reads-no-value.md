# API-40: *hold at least* in CR had a stale valid value

**Found by** an independent model's test of the core.

**Symptom.** The grant followed an acknowledged write, and the value was the old one.

**Cause.** A request that changed no mode was granted locally, also in a mode that admits writers.

**Fix.** In NL and CR it is a same-mode conversion, which reads the value. A lock on the fast path stays local, since a
writer would have recalled its delegation.

**Test.** `tests/regression/api/hold_at_least_returns_stale_value.py`.

**Cost.** A round trip to the master for each repeated *hold at least* of a lock in NL or CR. Like any same-mode
conversion, it ends at its timeout but not at a cancel.

**An error of the first fix.** The request timed out for a mode that was held (`tests/regression/api/held_mode_times_out.py`). With
a silent master, it is now granted with an invalid value.
