# NODE-22: concurrent queries of a hot resource get a healthy node evicted

**Found by** an independent model's test of the core.

**Symptom.** 2,000 concurrent `LOCK.QUERY` calls on a table with 5,000 holders stalled the holders' node for over 1 s.

**Cause.** Each query was sent at once, and the master and the owners answer in one step.

**Fix.** A node has at most 16 rounds of messages in flight, and one for each name. The queries that arrive meanwhile share that name's
next round, so no answer is older than its call. They receive their copies in slices.

**Test.** `tests/regression/node/concurrent_queries_evict_node.py`.

**Cost.** A query can wait for earlier rounds.

**Review.** A model's test showed that one slow member limited a node to 16 names per round trip. Up to 128 answered rounds
can now await their barrier (`slow_member_starves_queries.py`). With 512, another such test stalled the engine for up to 1.1 s.
`AtMost128QueryRoundsAwaitBarrier` checks the bound.
