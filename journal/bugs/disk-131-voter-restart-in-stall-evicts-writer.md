# DISK-131: a restart of the voters in a stall evicted each node with a pending flush

**Found by** a model-run tester of the fixes.

**Symptom.** An idle node regained its lease at once, and evicted the writer.

**Cause.** The fix of DISK-103 ran the comparison on the thread that waited for the stamp's `fdatasync`.

**Fix.** `Comparator` has a thread and a device of its own, and only reads.

**Cost.** One more thread for each node, and two more with a device file. A node whose reads alone stall at such a
restart is still evicted.

**Test.** `tests/regression/disk/voter_restart_in_stall_evicts_writer.py`.
