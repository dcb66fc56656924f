# DISK-103: a fenced node got its lease back from reverted voters

**Found by** a model-run tester.

**Symptom.** An evicted node that had been cut off kept its lost EX, and issued lower fencing tokens.

**Cause.** Only a join compared the voters with the storage, and the storage's `fenced` never reached the engine.

**Fix.** After two voters have restarted, a member renews no lease and changes no record until `verify_freshness` has
passed. A fence of the storage ends the incarnation.

**Cost.** After such a restart, leases need one read of the storage, so they wait through a stall of it.

**Test.** `tests/regression/disk/fenced_node_resumes_on_reverted_voters.py`, and the other cases of `pytest --bug DISK-103`.
