# NODE-41: the sides of a partition disagree about persistent locks (open)

Class 2. **Found by** an independent model's test of the fix of [NODE-38](node-38-leaving-winner.md), of which it is the rest. No lock is lost.

**Symptom.** With a grace period of 30 s, the decision of a partition took 8.5 s or over 14 s instead of 1 s.

**Cause,** by reading. `has_replicated_entries` is local. If the first persistent lock is requested or the last one released during the partition,
each side can take the other for the winner.

**No fix was attempted.** The heartbeat slot would have to carry that flag.

**Test.** `tests/regression/node/registry_disagreement_blocks_decision.py`, expected to fail.
