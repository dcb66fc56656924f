# REC-6: a joiner serves before it has the persistent locks

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** A rolling restart of two nodes lost every orphan.

**Cause:** Neither the joiner's lease nor the other node's leave waited for the snapshot.

**Fix:** A member has no lease until its registry is complete. A member that knows a persistent lock delays its leave
while a peer's heartbeat slot says that it is not.

**Test:** `tests/regression/recovery/joiner_without_snapshot_loses_persistent_locks.py`, `RegistryTransferTest`. The simulator
now requires each persistent lock to exist while any member that has had a lease lives, whenever that member joined.

**Cost:** A joiner grants nothing until every older member has answered or is evicted, also in a cluster without
persistent locks.
