# SQL-11: With cache=shared, a commit went to another cluster

Found by an independent model's test of SQLite. Two connections with one database name and different sockets used the same
file.

**Cause.** SQLite shares a cache by the full path, which lacked the socket.

**Fix.** The path of a shared database ends with a number that is unique in the process, so no cache is shared.

**Tests.** SQL-11 in `tests/regression`, `test_shared_cache_keeps_a_local_file_of_the_same_name_apart`.

**Cost.** `PRAGMA database_list` shows the suffix. Such connections lock against each other like any others.

**Notes.** The first fix still shared a cache between connections of one socket. One of them could then clear the other's failed
`RELEASE`, and threads with two attached databases crashed. `test_each_connection_has_a_private_cache` shows the rule.
