# DISK-2: `accept-image` formatted a missing image

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** With the volume unmounted, the command succeeded, and the cluster served zeros.

**Cause.** The rule that a first start may format, if there is no state file, also applied to an acceptance.

**Fix.** Each caller states its policy. An image whose formatting was interrupted counts as missing too.

**Test.** Its cases in `tests/regression`.
