# WAIT-8: short outages added up

**Found by** an independent model's test of the core.

**Symptom.** Four disk pauses of 6 s, 0.4 s apart, delayed a request by 25 s.

**Cause.** One healthy sample reset the time of the failure.

**Fix.** For the rule of [WAIT-1](wait-1-short-timeouts.md), a failure ends only after 2 s of health.

**Test.** `tests/regression/waits/repeated_pauses_exceed_bound.py`, `AddsUpOutagesWithShortGaps` and
`RefusesNothingInSeparateShortOutages`.

**Cost.** Failures less than 2 s apart count as one, so they can end waits of 8.5 s.

**Missed at first.** The refusal of requests for retained locks kept its own start time. An independent model's review
showed a wait of 14.7 s for an outage followed by a crash (`tests/regression/waits/outage_before_crash_exceeds_bound.py`).
Both rules now count from one time.
