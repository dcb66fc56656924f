# DISK-10: writers starved backups, flushes and the shutdown

**Found by.** Independent models' tests of the disk and of field conditions.

**Symptom.** Under write load, a backup blocked evictions for over 40 s, SIGTERM waited as long, and on XFS so did
durable writes.

**Cause.** `std::shared_mutex` admits readers while a writer waits, and the snapshot waited with the metadata's mutex
held.

**Fix.** `FairSharedMutex` waits only for the current holders. The stamp is read without a lock, and again under the
lock only if it looks wrong.

**Test.** Its cases in `tests/regression`, and `fair_shared_mutex_test.cpp`.
