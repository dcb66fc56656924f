# REC-61: orphans made their keeper refuse its own sessions

**Cause.** A guard is an ordinary lock of the keeper, and so counted against `max_lock_count`. The keeper has all orphans of the cluster, and cannot refuse any.

**Fix.** The table of publications counts the guards, pending ones included, and the limit leaves them out. `Statistics::orphan_count` was no substitute: it lacks
up to 2,048 pending guards. A flag in the lock record would have needed a bit that it does not have. The size of the lock log bounds the orphans.

**Test.** `OrphansDoNotCountAgainstMaxLockCount`, which failed before.

`status` and the alert compared the statistic `lock_count` with the limit. `status` now gets the count that the limit uses, which also lacks ended records, and the alert subtracts the orphans.
