# API-12: a poll ended CW before an earlier write

**Found by** an independent model's test of the library.

**Symptom.** Another node read two values under one PR lock.

**Cause.** The receipt of a conversion from CW to PR gave up CW without the write barrier.

**Fix.** That confirmation passes [the same check](api-11-cancel-skips-write-barrier.md) as a down-conversion, for
the writes of all queues.

**Test.** `tests/regression/api/polled_conversion_overtakes_write_of_ended_transaction.py`.

**Cost.** The lock keeps both modes until those writes complete.
