# SQL-6: A transaction committed without its read locks

Found by an independent model's test of SQLite. After a node restart or an idle timeout, a transaction on two shared
databases sold a seat twice.

**Cause.** Each file has its own attachment, and none looked at the others.

**Fix.** A file verifies the locks of the connection's other shared files when it begins, after each concurrent read, and
once its commit has every page lock. A conflict that has ended another file's locks counts too.

**Tests.** SQL-6 in `tests/regression`, `test_transaction_fails_after_the_node_of_another_database_stops`,
`test_conflict_in_one_database_prevents_the_commit_of_another`.

**Cost.** One lease check for each other file. The termination of such a connection waits out the lease that it has seen.

**Local files.** SQLite does not call a file that was only read when it commits. So `LocalFileGuard` intercepts the local files'
locks, commits and WAL writes, and verifies the shared locks there. A commit hook would have replaced the program's own. The test is
`test_local_commit_fails_after_the_loss_of_shared_read_locks`.

**Files attached later.** `ATTACH` makes no call to the shared file. So the extension replaces `xOpen` of the `unix` VFS, and every
local database gets the forwarding table and learns its connection from `SQLITE_FCNTL_PDB`. Its first lock finds that connection's
guards. The test is `test_commit_of_a_file_attached_after_the_read_fails`. It costs each local lock and write of the process one mutex.

**Files without a lock call.** An independent model's test of that fix sold a seat twice with `nolock=1`, and with a shared cache in exclusive
mode. Each write now finds the guards too, and every WAL gets the forwarding table. The test is `test_file_that_is_never_locked_is_guarded`.

**Earlier shared caches.** With `cache=shared`, `ATTACH` reuses a handle that may predate the extension, and SQLite does not list its open
files. So the extension, when it loads, opens each path of `/proc/self/fd` as a shared cache while its `xOpen` refuses. Only an existing cache
opens that way, and it gets the forwarding table. The test is `test_shared_cache_that_predates_the_extension_is_guarded`. It costs four failed
opens for each open file, once.

**Excluding commits.** An independent model's test read two databases inconsistently after `PRAGMA page_count`. A concurrent transaction that
excludes commits stops verifying its reads, so it now verifies once when it gets that lock.
