# DISK-132: a second reset with a lower epoch left every node fenced

**Found by** a model-run tester of the fixes.

**Symptom.** Each incarnation was evicted at its join.

**Cause.** The fix of DISK-111 fenced the storage at the first reset's epoch, which no stamp recorded.

**Fix.** A reset fences the storage up to 10,000 epochs beyond its newest stamp, and every reset starts about 20,000
beyond it. If a known epoch is higher, the command says that the first joiner completes the fence.

**Cost.** None.

**Test.** `tests/regression/disk/second_reset_stays_below_storage_fence.py`.
