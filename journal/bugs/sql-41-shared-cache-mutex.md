# SQL-41: A commit of a local shared cache was lost

Found by an independent model's test of the fix of [SQL-6](sql-6-lost-read-locks.md), before its release. Threads attached two local files with
`cache=shared` inside shared transactions, and 28 of 368,153 commits were lost.

**Cause.** `LocalFileGuard` listed all of the connection's databases inside a local lock call. To wait for one cache's mutex, SQLite
releases the others. Two connections then began the same write transaction.

**Fix.** Inside a local file's method, the guard selects databases by path, and so locks no other shared cache. It prepares no statement there.

**Test.** `test_guard_keeps_the_mutex_of_a_shared_cache`.

**Cost.** None.
