# REC-38: with 320 unrecovered departures, a provisional member cannot adopt

Open. It is what remains of [REC-14](rec-14-provisional-adoption.md), and was found during that fix.

**Cause.** An adopter's own departure needs recovery, and the record has no room for it. No fix has been attempted.

**Test.** `tests/regression/recovery/full_record_prevents_adoption.py`, which is expected to fail. It takes about 90 s.
