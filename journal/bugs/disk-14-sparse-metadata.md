# DISK-14: a moved image needed free space for its metadata

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** After `rsync -S`, a full file system stopped membership changes.

**Cause.** Only formatting allocated the metadata area.

**Fix.** Each start allocates it, and unshares reflinked blocks.

**Test.** Its cases in `tests/regression`. They do not cover reflinks.
