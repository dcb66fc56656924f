# SQL-103: the caches of idle connections filled the lock limit

**Found by** a model-run tester.

**Symptom.** A commit then blocked its database on all nodes for 30 s, and failed.

**Cause.** Only a refused connection halved its cache. An idle one has no thread, and may be in another process.

**Fix.** A cache grows only while its node has less than a quarter of `max_lock_count` locks, which
`Node::get_lock_usage` reports. A commit that the limit refuses for 2 s fails with `SQLITE_FULL`. Releasing other
connections' locks would cover only one process.

**Test.** `tests/regression/sqlite/idle_caches_block_commit.py`.

**Cost.** One call of the node for each 128 pages of growth, or for each miss of a cache that cannot grow. Under a small
quota, caches are smaller.
