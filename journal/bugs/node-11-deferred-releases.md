# NODE-11: deferred releases evicted their node

**Found by** an independent model's test of the library, with 12 million releases behind one write during a disk outage.

**Cause.** `WriteBarrier::end_write()` ran all of them in one step of the engine thread.

**Fix.** They run in slices of 4,096. The write counts as outstanding until the last has run, so later operations keep their order, and a leave waits
for them. The scans for expired and cancelled operations are still not sliced.

**Test.** `tests/regression/node/deferred_releases_evict_node.py`, which CI does not run, since it needs 6 GiB.
