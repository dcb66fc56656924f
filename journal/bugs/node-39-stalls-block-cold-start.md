# NODE-39: repeated stalls block a cold start

Class 2. **Found by** an independent model's test of the fix of [NODE-36](node-36-joiner-after-disk-outage.md), which caused it.

**Symptom.** With one silent old host, and a stall of the disk or the joiner of 0.5 s every 5 s, nothing was ever granted.

**Cause.** Each stall resets the heartbeat ages, so the joiner needed 7 s without one.

**Failed attempt.** In ad76b360, a joiner added up all the time for which it had observed no renewal. That caused
[NODE-42](node-42-outage-edges.md), which loses locks, so it is reverted.

**Extent.** The same restart postponed every rule, without bound: a paused member (part of TEST-2), a running member without the disk, one with a slow
path, and a partition. Each of those four failed in 20 of 20 seeds with stalls of 0.4 s, and the joiner in 13 of 20.

**Fix.** Each measure of `HeartbeatMonitor` is the higher of its value since the last restart and *half* of its total. Before a single outage less than the limit
was observed, so the half cannot reach the limit before the value since that outage does. NODE-42's case, 6 s on each side of one outage, thus gives 6 s.
A minority that neither renews nor sends messages never had the 7 s, so its whole total counts against `suspicion_timeout`.

| Option | Result |
|---|---|
| Add up everything | NODE-42 |
| Let only the first interruption restart a measure | Not built. A short lapse at the start of an outage uses that restart up, and NODE-42 returns. |
| Half the total, for silent members too | Not built. TEST-2's pause of 4 s has less than 2 s of observation. |
| Add up a member's lapses whenever the observer's lease is valid | On a disk that is slow for everybody, 1 of 20 seeds evicted a member. Lapses now count only from 250 ms after the observer's own. |

**Cost.** An observer whose path fails repeatedly during one outage of the others evicts them after 14 s of its own renewals. It used to wait for ever.

**Test.** `RecurringStallTest`, and `disk_stalls_block_cold_start.py` and `recurring_stalls_postpone_eviction.py` in `tests/regression/node`. The first script had
come to fail without any stall, because its node waited for `interlock confirm-image`. It now confirms the image, and has two silent members, since one of two is
evicted after 1 s.
