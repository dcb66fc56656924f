# ORDER-6: a duplicate blocking notice

**Found by** the simulator, in seed 817164 of 0.2.0. A CR holder got five notices for EX.

**Cause.** A conversion was granted by the master, but cancelled before its delivery. The master saw two changes of mode and
repeated its notices, while the application's mode never changed.

**Fix.** The requester remembers the notified modes until the held mode or the master changes, and drops repetitions.

**Test.** `BlockingNoticeTest`. The seed is still run, but its schedule has changed.

**Cost.** Six unused bits of the lock record.
