# SQL-18: A backup restarted without a commit

Found by an independent model's test of SQLite. Two readers had started together after a concurrent commit, and stayed open.

**Cause.** Each reader's PR refused the other's PW, so the file had no content ID, and every transaction dropped its cache.

**Fix.** A reader that cannot set the ID gives up PR, and tries again after a random delay, up to 8 times.

**Tests.** SQL-18 in `tests/regression`.

**Cost.** About 25 ms at worst, for a transaction that finds no ID.

**Without an ID.** If all attempts fail, or a node failure invalidates the value under an open reader, the ID is missing until those
readers end. A step of a backup then compares the versions of the root and of the pages that it has read with the disk
(`test_backup_without_a_content_id_restarts_only_after_a_commit`). Each such step reads those pages again, and the backup restarts once
when the file gets its new ID.
