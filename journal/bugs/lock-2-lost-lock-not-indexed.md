# LOCK-2: a lock under a suspended delegation was not restored

Found by a model-run test of 0.5.0. The destination of a handover crashed before its `Rebind` had arrived. EX was then granted beside PR, and the late restore evicted three masters in turn.

A node indexed its possibly lost locks when it installed the view, "since no later lock can be lost in this epoch". But a suspended delegation stays bound to
its live source until the flush markers show that no `Rebind` will come. Locks that it covered in between were in no index, so a demand for the name was answered without them.

**Invariant:** the flush markers settle which locks are lost. `Restorer::begin_restoration` then closes the lost delegations' fast paths, and builds the index.
No answer or scan precedes it. `may_be_lost`, the guess that this replaces, is deleted.

Rejected: make a delegation unusable while its suspension is in doubt. That fixes this case, but keeps the need to foresee each way in which a lock can become lost.

Cost: a second pass over the published delegations in each epoch. An epoch in a handover no longer indexes every recent lock, or closes every fast path.

Tests: `HandoverTest.RestoresLockThatSuspendedDelegationCoversAfterItsDestinationFails`, `locks/delegated_lock_lost_in_handover.py`, and the planted bug `links/lost-locks-indexed-at-view`.
