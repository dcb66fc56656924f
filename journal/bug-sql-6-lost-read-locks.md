# SQL-6: A transaction committed without its read locks

Found by an independent model's test of SQLite. After a node restart or an idle timeout, a transaction on two shared
databases sold a seat twice.

**Cause.** Each file has its own attachment, and none looked at the others.

**Fix.** A file verifies the locks of the connection's other shared files when it begins, after each concurrent read, and
once its commit has every page lock. A conflict that has ended another file's locks counts too.

**Tests.** SQL-6 in `tests/bugs/cases.txt`, `test_transaction_fails_after_the_node_of_another_database_stops`,
`test_conflict_in_one_database_prevents_the_commit_of_another`.

**Cost.** One lease check for each other file. The termination of such a connection waits out the lease that it has seen.

**Local files.** SQLite does not call a file that was only read when it commits. So `LocalFileGuard` intercepts the local files'
locks, commits and WAL writes, and verifies the shared locks there. A commit hook would have replaced the program's own. The test is
`test_local_commit_fails_after_the_loss_of_shared_read_locks`.

**Open.** `ATTACH` makes no call to the shared file, so a file that is attached after the read has no guard.
`test_commit_of_a_file_attached_after_the_read_fails` is expected to fail. Wrapping the process's default VFS has not been tried.
