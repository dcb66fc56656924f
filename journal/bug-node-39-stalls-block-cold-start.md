# NODE-39: repeated stalls block a cold start

Class 2, never released. **Found by** an independent model's test of the fix of [NODE-36](bug-node-36-joiner-after-disk-outage.md), which caused it.

**Symptom.** With one silent old host, and a stall of the disk or the joiner of 0.5 s every 5 s, nothing was ever granted.

**Cause.** Each stall resets the heartbeat ages, so the joiner needed 7 s without one.

**Fix.** Until it is established, a joiner adds up all the time for which it has observed no renewal of a member.

**Test.** `PausesOfJoinerDoNotRestartOutageTimeout`.
