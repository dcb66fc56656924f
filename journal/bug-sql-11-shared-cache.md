# SQL-11: With cache=shared, a commit went to another cluster

Found by an independent model's test of SQLite. Two connections with one database name and different sockets used the same
file.

**Cause.** SQLite shares a cache by the full path, which lacked the socket.

**Fix.** The path of a shared database ends with a hash of the socket.

**Tests.** SQL-11 in `tests/bugs/cases.txt`, `test_shared_cache_keeps_a_local_file_of_the_same_name_apart`.

**Cost.** `PRAGMA database_list` shows the suffix.
