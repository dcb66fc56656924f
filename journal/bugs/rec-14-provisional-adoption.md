# REC-14: a provisional member cannot adopt

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** After 256 crashes in its handler, the ticketing example never started again.

**Cause:** A provisional member has no lease, and no adoption is delivered without one.

**Fix:** An adoption ends the provisional state while the membership record has room for that member's departure, which
is up to 320 unrecovered departures and members. Beyond that, an adoption still gets `retryable`: a repair that the
handler recorded as its own would have no recovery. The example then repairs under the retained locks.

**Test:** `tests/regression/recovery/provisional_member_cannot_adopt.py`. The example's repair without adoption has no test.

**Cost:** None.
