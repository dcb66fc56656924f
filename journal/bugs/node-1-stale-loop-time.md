# NODE-1: a lease wait counts from too early a time

**Found by:** an independent model's test of suspected wrong answers.

**Symptom:** After a stall of its engine thread, a survivor granted a dead node's EX up to 145 ms inside that node's
lease.

**Cause:** The loop read the clock, and then took the disk's replies. A reply that arrived during a stall in between got
the earlier time.

**Fix:** The loop takes the replies and the agents' results first, and reads the clock afterwards. Later ones wait for
the next iteration. The idle timeout of attached processes and the grace period of a leave had the same mistake, and now
read the clock themselves. A renewal still gets the earlier time, which can only shorten its lease.

**Test:** `tests/regression/node/stalled_engine_shortens_lease_wait.py`. The idle timeout and the grace period have no
test.

**Cost:** None measured.

**Rejected:** Reading the clock again before the replies. Timers would then see a later time than the unread answers of
peers, which invites wrong demotions.
