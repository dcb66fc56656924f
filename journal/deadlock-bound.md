# The 2 s deadlock bound on slow machines

## Problem

In the audit on 8 virtual machines, 6 of 35,533 deadlocks took 2.04 to 2.75 s: two during a graceful
leave, three with no node failure. That run's logs were not kept, so its six cases cannot be explained
one by one. What follows are the causes that could be reproduced.

## Method

A temporary patch logged each round's phases and sizes, and the event loop's iteration times. A cycle
that closes just after one complete round has started is broken by the next. So the time from the start
of one to the end of the next is the worst case for that moment, whether or not the workload closed a
cycle then. It is called the *detection interval* below. It does not show waits that a round cannot see.

The machines of these trials were faster than the audit's: a leave's rebuild took 0.32 s instead of
1.37 s, and the worst deadlock 0.18 s. So each client was pinned to one core beside a busy loop. With
half of that core, one node's departure or rejoin took 0.5 to 1.8 s. With 39%, the cluster could not
sustain the peak rate. A trial had 10 faults in 3 minutes: 2 leaves, 4 pauses, a crash, 2 partitions and
packet delay. Each row is one trial, and the convoys that follow DDL vary much between trials.

| Code | Share of a core | Worst deadlock: no fault | leave | pause | Worst detection interval |
|---|---|---|---|---|---|
| Before | 50% | 0.45 s | 1.08 s | 0.65 s | not computed |
| Causes 1 and 2 removed, restore window of 8 | 50% | 0.53 s | 0.45 s | 0.92 s | 1.18 s, in a pause (first 130 s) |
| Causes 1 to 3, window of 2 | 50% | 0.73 s | 0.47 s | 0.67 s | 1.26 s, in an eviction |
| The same | 39% | 1.11 s | 1.12 s | 1.32 s | **2.17 s**, in a pause; 1.20 s with no fault |
| Plain waits omitted, and new transactions held under overload | 39% | 0.42 s | 0.36 s | 1.14 s | 1.25 s, in a pause |
| Joined transactions listed by ID | 39% | 0.53 s | 0.47 s | 0.79 s | 1.28 s, in a pause |

The fifth row leaves out a round whose resolver was itself paused and evicted. No trial reproduced a
deadlock over 2 s, so the gains by themselves come from the deterministic tests named below. Each
test fails with only its change undone.

## Causes

1. **Detection waited for the whole rebuild.** A wait was invisible from its master's departure until the
   resource was unfrozen: after every restore, the lease period and the recovery handler. The one trial
   before the change shows it: 1.08 s during a leave. With a handler that hangs, the cycle lasted until
   the retryable error. The simulator's oracle had excused slow handlers, and no longer does.
   - A queued request now stays visible. Its position survives the master, so its edges do.
   - A frozen resource queues blocked requests and sends notices. Once one request is blocked, it queues
     all that can wait, which keeps their arrival order. Queueing every request was rejected unbuilt: it
     would turn thousands of compatible requests on a hot table into waits.
   - New positions must follow those not yet restored, so flush markers carry each member's highest
     sequence. Putting the epoch in the upper bits needs no message, but one of the two fields could
     overflow within years.
   - The locks of waiting transactions are restored first.

   `HungRecoveryTest` finds the victim within 50 ms on a resource that stays frozen, and `SlowLoopTest`
   within 150 ms of a crash while 1,000 other locks still await their restore.
2. **A rebuild ran one slice per iteration of the loop,** and saturated loops took 4 to 20 ms per
   iteration. It now uses the detector's pacing. A restore window of 8 slices instead of 2 made the rebuilds
   for one node faster still (0.4 to 0.9 s against 0.4 to 1.2 s, and 0.5 to 1.8 s before
   either change). It exceeded the bound on restores in flight that `PriorArtTest` sets, and detection no
   longer needs it, so the window is 2 again; commit d61844e has the 8.
3. **Rounds with all members could starve.** A stalled round let the next one start without its late
   members. With two members that are late in turn, some round was always stalled, and no round had
   both. This needs no failure, only round trips above 30 ms, which saturated loops have. It was found
   by reading the scheduler. My first test, with delays of 20 and 35 ms, passed; a sweep of 19 pairs of
   delays found 4 with no victim in 2 s. Now a partial round starts only beside a complete one. This
   may be what the audit's three cases without a failure were, but the trials logged no such sequence
   before the fix.
4. **Rounds collected every wait.** At 39% of a core, rounds over 23,000 waits took 0.5 s, and the pause
   after them 0.2 s. Omitting plain waits (commit 4374b96) did not apply while any joined part was
   contended: rounds still had 30,288 waits with 17 holds. Members now list those transactions, and
   the resolver asks for their waits alone. In convoys on more than 256 rows it still collects all: 21,000
   waits took 0.42 s.
5. **A rebuild changed the versions of waiting requests** by repeating their positions. The first round
   of an epoch runs beside the restoration, so it could fail to confirm exactly the cycles that had
   waited for an eviction. The version now stays. This was reasoned, not measured, and has no test
   of its own.

## A violation that the first fix introduced

A frozen resource reported `queued` before the evicted nodes' leases had expired, and until then those
nodes still grant. With 4 of 8 nodes cut off, the history checker found a later PR grant on the evicted
side ahead of a queued EX request, in `test_fault_bench.py` and in 2 of 40 repetitions on a loaded host.
The simulator had ignored the order of an evicted node's grants. Now it finds this in 2 of 10,000 seeds.

The requester now delays only the event until the expiry (commit a4d40c5), and 150 repetitions had no
violation. Delaying the position itself was rejected unbuilt: it would add a lease period to the
detection of each such cycle.

## Result

Two longer trials ran the audit's own faults, and passed its checks; no process lived long enough for the
memory check. At half a core (commit 00c4c61, 440 s), the worst of 7,684 deadlocks took 1.22 s, in a
pause, and 0.31 s with no fault. At full speed (commit 23b5234, 511 s, 24 faults), the worst of 12,282
took 0.58 s, in a short pause, and 0.17 s with no fault.

## What remains

A cycle that closes as the resolver is paused or cut off waits for the eviction, 1.05 to 1.4 s, and then
for one round. A second resolver that takes over earlier would need its own proof of one victim per cycle.
[The election](deadlock-election.md) has since added both.

With one node paused at the peak load on one host, the p99 of unaffected requests was 9.6 and 10.4 ms
before these changes, and 11.7 to 15.3 ms after them and the other commits of that hour. Longer bursts
of rebuild slices were a wrong guess: see [the burst after a rebuild](overload.md#the-burst-after-a-rebuild).
