# OPS-7: a replaced key lost its group access

**Found** by an independent model's test of the disk service. After "Replace a lost key", the database user got
"Permission denied".

**Cause.** The runbook created the file with mode 600 and the group root.

**Fix.** It sets the group `interlock` and mode 640. That group has only the users that the operator has added.

**Test.** `tests/regression/operations/replaced_key_loses_group_access.py`.
