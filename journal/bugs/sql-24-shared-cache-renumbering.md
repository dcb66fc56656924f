# SQL-24: A shared cache kept stale pages after a concurrent commit

Found by an independent model's test of the clients. With `cache=shared` and `concurrent=1`, a connection failed and then read
stale rows after its `COMMIT`.

**Cause.** A commit that renumbers pages relies on SQLite to unlock the file. Another connection of the cache kept it locked.

**Fix.** Each connection has a path of its own, as in [SQL-11](sql-11-shared-cache.md), and so a private cache.

**Test.** `test_commit_that_renumbers_pages_leaves_no_stale_shared_cache`.

**Cost.** Such connections lock against each other like any others.
