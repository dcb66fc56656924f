# NODE-5: a session cannot resume after a disk restart

**Found by:** an independent model's test of the core.

**Symptom:** A TCP reset evicted a node that had not yet reached the restarted disk service.

**Cause:** Each connection required both nodes to use the same start of the service.

**Fix:** Only the first connection of a session does. A resumed session is then treated like one that was never reset.

**Test:** `tests/regression/node/reset_after_disk_restart_evicts.py`.

**Cost:** None.
