# OPS-190: after a restore, the fence of a node that has moved stays pending (open)

**Found by** a model-run tester of the operator's tools. It came with the fix of OPS-110, which ties a fence to an address.

**Symptom.** A node moves to another host after a backup. That backup is restored with no running node and no previous image. Nothing is granted until `confirm-fence`.

**Cause.** The pending fence has the backup's address, for which no member has options.

**Why it is open.** The record cannot tell which host ran last, so fencing the configured one would be a guess. Left to try: fence both, and let `restore` name them.

**Test.** `tests/regression/operations/restore_fences_address_of_backup.py`, expected to fail.
