# ORDER-20: a conversion that waited for its session's writes could be overtaken

Class 2. **Found by** a model's analysis of [WAIT-20](wait-20-conversion-in-long-outage.md).

**Symptom.** A session converts from EX to NL with a write in flight, and back to EX. Another node's later conversion to EX was granted first.

**Cause.** The node kept both conversions until the write had ended, so the second had not reached the master.

**Fix.** The second conversion is sent at once with `kBehindWrites`. The master gives it a position and does not grant it. The update that reports the
down-conversion repeats it without the flag. It is an ordinary request of the engine, so timeouts, cancels and rebuilds need nothing new. A try-lock
takes no position, and still waits in the `WriteBarrier`.

**Two details.**

- Conversions precede new requests. A session that writes, converts down and converts up in a loop would therefore starve the waiter for which it converts down.
  So the down-conversion first serves the earlier waiters, unless another conversion has been queued behind.
- Until then the position is only reserved: no `queued` event, and no edge for deadlock detection. Otherwise a waiter whose grant is in flight would
  seem to wait for the conversion, which can close a false cycle.

**Rejected, by analysis.**

| Option | Why not |
|---|---|
| Refuse the second conversion | It fails a correct program on a healthy disk. |
| Drop both conversions | It overtakes the requests that wait for the first, and does not cover a higher mode. |
| Move the old mode to a second lock | After EX to PR, the master would record two conflicting holders. |
| Only take a sequence number early | After CW to NL to EX, a later CW would still be granted on arrival. |

**Tests.** `conversion_behind_write_is_overtaken.py` and `BehindWritesTest`.

**Cost.** One more byte in each request message, and one more update for such a conversion. Later conflicting requests wait for the write, as they did for the old mode.
