# NODE-39: repeated stalls block a cold start (open)

Class 2. **Found by** an independent model's test of the fix of [NODE-36](node-36-joiner-after-disk-outage.md), which caused it.

**Symptom.** With one silent old host, and a stall of the disk or the joiner of 0.5 s every 5 s, nothing was ever granted.

**Cause.** Each stall resets the heartbeat ages, so the joiner needed 7 s without one.

**Failed attempt.** In ad76b360, a joiner added up all the time for which it had observed no renewal. That caused
[NODE-42](node-42-outage-edges.md), which loses locks, so it is reverted.

**Test.** `tests/regression/node/disk_stalls_block_cold_start.py`, expected to fail.
