# OPS-25: a removed node's ID could not be added again by the runbook

**Found by** an independent model's test of the runbooks.

**Symptom.** After "Remove a node" and "Add a node", the new node never joined.

**Cause.** The removal keeps the ID out, and the addition did not admit it.

**Fix.** "Add a node" runs `interlock admit`, which changes nothing for a new ID.

**Test.** `test_node_is_added_drained_evicted_and_removed` in `tests/test_runbooks.py` adds the node again.
