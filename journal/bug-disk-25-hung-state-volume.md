# DISK-25: durable writes wait while the volume of the node's state file hangs (open)

**Found by.** An independent model's review of the fix of DISK-9.

**Symptom.** During `fsfreeze` of that volume, one durable write blocked all of the node's disk I/O.

**Cause.** A flush is confirmed only after its position is in the state file, and the data client's only thread wrote it.

**Fix, in part.** The state file's own thread writes it, so other operations continue. That adds two thread wake-ups to each
flush. Flushes still wait: after a timeout, a rollback of a confirmed write could go unnoticed, which is the worse bug.

**Test.** `test_hung_state_file_delays_durable_writes_but_no_read`. The case in `tests/bugs/cases.txt` is an expected failure.
