# SQL-25: A query could not read more pages than max_lock_count

Found by an independent model's test of SQLite. A scan of 12,000 pages failed with `max_lock_count = 10000`.

**Cause.** A default-mode transaction kept each page's lock, although its access lock excludes all other commits.

**Fix.** Beyond 4,096 page locks, it releases each one after the read.

A transaction that reaches the limit all the same, as with `concurrent=1`, takes the access lock in PR and releases its read locks.

**Tests.** SQL-25 in `tests/regression`, `test_query_reads_more_pages_than_the_lock_limit`.

**Cost.** Reading such a page again takes a lock request. A concurrent transaction at the limit excludes other commits. A commit still
needs a lock for each page that it writes.

**Second round.** An independent model's test filled the limit with the cache's NL locks, and the next `INSERT` failed after 30 s. Each
refusal for the limit now halves the cache, down to 128 pages, until the connection attaches again. `serialize()` releases its read locks too.
