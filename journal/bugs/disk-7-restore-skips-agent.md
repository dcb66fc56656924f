# DISK-7: a restore skipped a fence agent

**Found by.** An independent model's reproduction of the limits that the manual stated.

**Symptom.** EX was granted although the agent had never succeeded for the holder, which had joined after the backup.

**Cause.** The host fences came from the backup.

**Fix.** They come from the newest record, and are pending for each node with an agent that may have joined since. See
[DISK-6](disk-6-restore-within-lease.md).

**Test.** Its cases in `tests/regression`.

**Cost.** After a restore on a new host, the agent runs for each node that has not unfenced itself first.
