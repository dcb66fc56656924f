# ORDER-20: a conversion that waits for its session's writes can be overtaken (open)

Class 2. **Found by** a model's analysis of [WAIT-20](wait-20-conversion-in-long-outage.md).

**Symptom.** A session converts from EX to NL with a write in flight, and back to EX. Another node's later conversion to EX is granted first.

**Cause.** The node keeps both conversions until the write has ended, so the second has not arrived at the master. The manual orders requests from their
arrival there, but the application cannot tell this wait from one in the master's queue, except by the missing `queued` event.

**No fix was attempted.** The master would have to queue a conversion from NL for a lock that still holds EX, and must not grant it on account of that EX.
Rebuilds and deadlock detection would need that state too. Refusing the conversion would fail a correct program on a healthy disk.

**Test.** `tests/regression/waits/conversion_behind_write_is_overtaken.py`, expected to fail.
