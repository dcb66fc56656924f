# ORDER-21: a try-lock gets `conflict` although nobody holds a conflicting lock

Class 2. **Found by** the simulator's contention check, in 4 of 208,000 fresh seeds at baee632 (31073799, 31105404, 31151414 and 1031006718).

**Cause.** A failed node's idle delegation is retained as an upper bound, so the master refuses a conflicting try-lock without recalling anything.
It reports `retryable` only if no conflicting holder is certain. A second idle delegation or prefetch, which had not been recalled, counted as certain.
One seed first looked like a conflict without any fault, but its recovery had begun half a second earlier.
The master also skipped that test when its view had no departure, although it ends the retained locks in slices after that (seed 102012 at 772369a).

**Fix.** A revocable grant is an upper bound too, until its owner has answered the recall. The shortcut is deleted.

**Tests.** `SurvivorsIdleDelegationBesideFailedNodesCausesNoConflict` and `RecoveredNodesUnusedPrefetchCausesNoConflict`.

**Cost.** During that recovery, the try-lock also gets `retryable` if the survivor does hold a lock under its delegation.
