# DISK-114: `status` was healthy while nodes could not reach a voter

**Found by** a model-run tester.

**Symptom.** The runbooks for a restart and a replacement then lapsed leases or evicted a node.

**Cause.** Only the voters reported their links.

**Fix.** Each node reports the voters that do not answer it. `status`, `quiesce --voter` and the alert use that.

**Cost.** A field in the node's report.

**Test.** `tests/regression/disk/status_hides_unreachable_voter.py`, and the other cases of `pytest --bug DISK-114`.
