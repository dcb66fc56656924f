# REC-46: the leave of an orphan's keeper runs its fence agent (open)

Class 2. **Found by** an independent model's test of the core.

**Symptom.** `SIGTERM` of a node that never had a client reboots its host, because it has inherited a PR orphan.

**Cause,** by reading. Any persistent lock makes a departure need recovery, and `move_to_departures` takes that for `may_still_write`.

**No fix was attempted.** It would omit a fence, so it must first prove that no stopped client can still write under a lock that became an orphan during the leave.

**Test.** `tests/bugs/recovery/inherited_orphan_reboots_leaving_host.py`, expected to fail.
