# DISK-134: on a full storage, a log of 0.5.0 accepted no release after the upgrade

**Found by** a model-run tester of the storage fixes.

**Symptom.** The fix of [DISK-115](disk-115-release-needs-space.md) caused it, so no release has it.

**Cause.** A write failed if its whole MiB could not be allocated, also where its own blocks existed.

**Fix.** Only the log's reservations, which are blocks of zeros, fail for that.

**Cost.** None.

**Test.** `tests/regression/disk/upgraded_log_needs_free_space.py`.
