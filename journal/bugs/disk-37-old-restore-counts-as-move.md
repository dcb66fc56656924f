# DISK-37: an unserved restore of 0.3.0 counted as a move

**Found by.** An independent model's test of the upgrade to 0.3.1.

**Symptom.** After a restore in place with 0.3.0, and an upgrade before the service's next start, the first node waited for every other one.

**Cause.** That restore recorded the hash of its temporary name, and 0.3.1 began to take a changed path for a move.

**Fix.** Until its first run, an accepted image whose hash is that of this host and `FILE.partial` counts as recorded at `FILE`. That hash proves the same host name and
directory as the final one, so no further clone passes.

**Test.** `tests/regression/disk/old_restore_counts_as_move.py`.
