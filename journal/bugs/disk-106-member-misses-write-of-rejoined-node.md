# DISK-106: a cut-off member accepted a reverted image

**Found by** a model-run tester.

**Symptom.** A node had rejoined, written and crashed during the member's silent outage. The member got its lost EX
back.

**Cause.** After such an outage, a member awaited only the members of its last record.

**Fix.** It awaits every configured node that is not kept out.

**Cost.** If the disk's host is silent for the suspicion timeout and restarts while a node is down, the members keep
their locks without a lease, until that node starts, `evict --keep-out` or `confirm-image`.

**Test.** `tests/regression/disk/member_misses_write_of_rejoined_node.py`, and the other cases of `pytest --bug DISK-106`.
