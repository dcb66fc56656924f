# DISK-25: durable writes wait while the volume of the node's state file hangs (open)

**Found by.** An independent model's review of the fix of DISK-9.

**Symptom.** During `fsfreeze` of that volume, one durable write blocked all of the node's disk I/O.

**Cause.** A flush is confirmed only after its position is in the state file, and the data client's only thread wrote it.

**Fix, in part.** The state file's own thread writes it, so other operations continue. That adds two thread wake-ups to each
flush. Flushes still wait: after a timeout, a rollback of a confirmed write could go unnoticed, which is the worse bug.

**Why the rest has no safe fix.** After a power loss the writer may be the only survivor, and its state file the only evidence of a rollback. So each way to end the wait was rejected:

| Option | Why not |
|---|---|
| Confirm after a timeout, or once another member has stored the position. | The writer could then use an image that lacks its own confirmed write, which it notices today. |
| Fail the flush. | The write has taken effect, and a short freeze for a snapshot would fail commits. |
| Write a second file elsewhere. | A node has no other durable directory, and its next start would have to wait for both. |

**Test.** `test_hung_state_file_delays_durable_writes_but_no_read`. The case in `tests/regression` is an expected failure.
