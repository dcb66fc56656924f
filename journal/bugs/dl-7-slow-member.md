# DL-7: slow members delay a deadlock (partly fixed)

**Found by** an independent model's test. Cycles lasted up to 3.8 s on slow links.

**Causes.** A member counted as slow only after its first late answer, so the first round took an extra round trip. And only the
owner of a queued request asked for a round, which took another.

**Fix.** A single member that has not answered for 200 ms counts as slow at once, and a second round starts. A master that has just
queued a remote request asks for a round itself if a peer has not answered for 100 ms (`SlowOwnerMonitor`). That needs the response
times, which are measured only with demotion enabled.

**Tests.** `MeetsTheBoundInItsFirstSlowRound`. `EndsTwoRoundTripsAfterTheQueuedEvents` also passes without `SlowOwnerMonitor`,
whose effect only the script below shows.

**Cost.** More rounds while a member is slow.

**Result.** The three default cases of `deadlock/slow_node_deadlock.py` with one slow member fell from 2.2 s to between 1.55 and 1.8 s.
The one with two fell from 2.4 to 1.6 s. These times count from the `queued` events, and the masters know the cycle half a round trip earlier.

**Still open.** Two members at a round trip of 1.2 s take 2.4 s. A victim needs a confirmation and a cancel, so some round trip is too
long for any detector that takes no false victim. Evicting such a member was not built: it would turn a late deadlock error into the loss of
all that member's locks.
