# DISK-41: the split check asked a node at its former address

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After the replacement of a node's host, a rename of the image made the other nodes wait for ever. The new node evicted them.
A lease on the original also resumed beside a moved node on a copy, so two nodes held EX.

**Cause.** They used the configuration with which they had started, although the runbook restarts none of them. For the same reason they never asked a node that was added later.

**Fix.** Each check also reads the current file, and asks each node at both addresses until one answers. The record's address alone would not do, since a node can move while the disk is down.

**Test.** `tests/regression/disk/split_check_asks_former_address.py`, also with `--silent`, and `known_copy_is_ignored.py moved`.

**Mistake.** The first fix waited 2 s for a silent former host, in which the moved node joined and evicted the others. An independent model's review found that.
A former address now gets at most 300 ms.
