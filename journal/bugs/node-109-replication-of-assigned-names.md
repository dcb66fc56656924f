# NODE-109: unrelated requests waited while survivors copied a failed node's assigned names

**Found by** a model-run tester.

**Symptom.** After the crash of a node with 5 million assigned names, requests for other names took up to 2.8 s.

**Cause.** `RetainedLockReplicator` visited all directory entries in one step, and sent a record for each.

**Fix.** It is a background scan, like the other stages. It precedes the scan of the resources, so a name whose entry becomes a resource
meanwhile is in one of the two.

**Cost.** With millions of entries, the second copy is complete later.

**Test.** `tests/regression/node/assigned_names_stall_recovery.py`.
