# REC-15: `get_membership` omits unrecovered incarnations

**Found by:** an independent model's test of suspected wrong answers.

**Symptom:** It returned 191 of 200.

**Cause:** The reply had 192 entries for members and departures.

**Fix:** The reply holds as many as the membership record, which a static assertion checks.

**Test:** `tests/regression/recovery/membership_omits_unrecovered.py`.

**Cost:** 256 bytes in each session block.
