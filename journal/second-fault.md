# A second fault during a recovery

## Problem

A real recovery handler runs for seconds or minutes. For all that time, a second failure or a drain froze every shard that moved, so
automatic demotion had to stay off. And the oldest member ran every handler, so its pause delayed the recovery until its eviction.

## Retained locks get a witness

The freeze has one cause: the failed node's locks at the second master are known to nobody else.

| Option | Verdict |
|---|---|
| A third copy of every lock | Covers two simultaneous failures, but adds a hop to every request. Not built. |
| Witness the locks of any silent member | A demoted member may wake up and get further grants, so every answer to it would have to wait for a witness. Not built. |
| Witness the retained locks (chosen) | They can only end, so one pass suffices, and no answer waits. |

The witness must also learn what its master does not know: the frozen shards, and the names that were assigned to the failed node.

A retained lock is restored in its exact mode. Treated as an ordinary bound, it was dropped beside its adopter's EX lock, and the
adopter's release then exposed the row before the recovery had ended. A scripted test caught that before it was committed.

In simulated time, a request for a free name of a master that pauses during a recovery is now granted within 100 ms
(`ServesFreeNameOfMasterThatPausesDuringRecovery`). Before, it waited until that master resumed, or until both were recovered.

## Recoveries are claimed

| Option | Verdict |
|---|---|
| The oldest serving member | A demotion would start a second handler beside a running one. |
| The record names the recoverer at the eviction | A node that pauses during the lease wait still blocks the recovery. |
| A member claims the recovery just before it starts (chosen) | One more swap. Only a member that may be writing is awaited. |

A member is passed over only if it is both demoted and silent. With demotion alone, a wrong one would make the choice of the
recoverer unpredictable on a busy host.

## What remains

Two nodes that are silent together need the freeze, with two copies of each lock. These windows could be closed, and were not:

- Between a node's demotion or eviction and the end of its lease, 0.3 to 1 s, a second fault still freezes the moved shards.
- Witness records are sent again in each epoch, which takes about 10 ms, or longer with many locks above NL.
- An operator's `undrain` during a recovery freezes the shards that return.
