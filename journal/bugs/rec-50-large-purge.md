# REC-50: a large `interlock purge` stops and blames a failure

**Found by** an independent model's test of the core.

**Symptom.** In a healthy cluster, a purge of 1.5 million orphans stopped after 8.5 s, "since a member is silent or awaits recovery".
Its count omitted the 256 orphans in flight.

**Cause.** The bound on waits for a failed member counted from the start of the purge.

**Fix.** For the operator's purge it counts from the latest released orphan. An application's call keeps its promised bound,
and is repeated. A listing needs no round trips after its first: `ORPHAN.LIST` answered for 1.5 million in 2.6 s.

**Test.** `tests/regression/recovery/large_purge_is_incomplete.py`.

**Cost.** None.
