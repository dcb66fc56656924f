# API-108: a write that had completed with `fenced` changed the disk later

**Found by** a model-run tester.

**Symptom.** After `interlock terminate`, a read that followed the completion had the old value, and a later one the
new.

**Cause.** The client ended its writes as soon as the node published its stop, and no fence follows a termination.

**Fix.** It ends them once the node has closed the socket, which follows its writes and the end of its locks. The event
`fenced` still comes at once.

**Test.** `tests/regression/api/terminated_write_lands_after_completion.py`.

**Cost.** Such a write completes up to a lease and 0.5 s later, and not during a disk outage.
