# API-110: `interlock_queue_poll` blocked on a queue that had outlived its node

**Found by** a model-run tester.

**Symptom.** It waited out its timeout, and returned `OK`.

**Cause.** It was the only call on a queue without that check.

**Fix.** It returns the remaining events without waiting, and then `FENCED`.

**Test.** `tests/regression/api/c_poll_blocks_after_node_is_destroyed.py`.

**Cost.** None.
