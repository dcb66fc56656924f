# API-19: a second conversion was accepted, and failed out of order

**Found by** an independent model's check of recorded histories.

**Symptom.** It got a `failed` event with `invalid_argument`, ahead of the first one's outcome.

**Cause.** The poll of an older grant cleared the flag of a newer pending request.

**Fix.** [The invariant of pending requests](api-1-stale-mode.md).

**Test.** `tests/regression/api/accepted_conversion_fails_out_of_order.py`.

**Cost.** That of API-1.
