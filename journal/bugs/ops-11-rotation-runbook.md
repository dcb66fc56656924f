# OPS-11: a rotation kept the old key

**Found** by an independent model's test of the operator tools. With a comment in line 1 of the key file, the old key
still worked after "Rotate the key".

**Cause.** The runbook took line 1 to be the old key.

**Fix.** Its last step copies the new key over the file, so no other key survives, whatever the file held.

**Test.** `tests/regression/operations/rotation_keeps_old_key.py`.
