# SQL-25: A query could not read more pages than max_lock_count

Found by an independent model's test of SQLite. A scan of 12,000 pages failed with `max_lock_count = 10000`.

**Cause.** A default-mode transaction kept each page's lock, although its access lock excludes all other commits.

**Fix.** Beyond 4,096 page locks, it releases each one after the read.

**Test.** SQL-25 in `tests/bugs/cases.txt`.

**Cost.** Reading such a page again takes a lock request. A commit, and a transaction with `concurrent=1`, still need a lock for each page.
