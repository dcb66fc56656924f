# RBD-12: a CRUSH rule with two replicas on one host was accepted

**Found by** a model-run tester of the back ends.

**Symptom.** With a rule for a primary on SSDs, 705 of 1,024 placements shared a host.

**Cause.** One step that chose hosts was enough, whatever the others did.

**Fix.** Every step is checked, the hosts of several `take` steps must be disjoint, and the rule must yield `size` replicas. That also admits safe rules with a count, such as that of a stretched cluster.

**Cost.** A node refuses a pool that 0.5.0 had wrongly accepted.

**Test.** `tests/regression/ceph/rbd_accepts_rule_with_shared_host.py`, and `crush_rule_test.cpp`.
