# NODE-20: a survivor with 12 million locks was evicted during rebuilds

**Found by** an independent model's test of the core.

**Suspected cause.** By one profile, the hash table of `LostLockIndex` rehashed millions of names in one slice. The stall got the node demoted, and each new epoch
started the index again.

**Failed attempt.** The index now has 251 tables, which grow separately. The survivor was still evicted in one of two runs, and
one run without the change passed, so no benefit is shown. The vector of entries still grows in one step.

**Second attempt.** A slice indexed 16 times `slice_size` locks, because indexing did not count as work. It now does. One run on a contended host
had no eviction, but the survivor still took 353 ms to answer and was demoted twice.

**Resolution.** [A later design](../shard-changes.md) removed that index, and every scan that a request waits for. At af3541b9, three runs on a contended host had no eviction.

**Test.** `tests/regression/node/large_rebuild_evicts_survivor.py`, which CI does not run.
