# REC-13: the example's recovery leaves an orphan on the schema

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** After one crash, every DDL of the ticketing example timed out.

**Cause:** A lock that only the failed node mastered is not listed, so the handler did not release it. It became an
orphan, which the example never purged.

**Fix:** Every server purges the orphans on the schema after each rebuild.

**Test:** `tests/regression/recovery/ticketing_recovery_leaves_schema_orphan.py`.

**Cost:** One barrier for each server and rebuild.

**Rejected:** Purging in the handler only. Its node can fail between the completion and the purge.
