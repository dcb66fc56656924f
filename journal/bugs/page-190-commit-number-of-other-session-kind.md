# PAGE-190: a commit number did not cover the process's locks in the other kind of session

**Found by** a model-run tester of the clients. It is a remainder of [PAGE-4](page-4-commit-number-of-other-handle.md), and 0.5.0 has it.

**Symptom.** A process held EX on a socket connection and issued a number on an attached handle, or the reverse. The next holder got a lower number, in 20 of 20 trials.

**Cause.** A connection issues in the memory of the node's process, and a handle in that of its own. The engine read only the memory of the client whose lock ended.

**Fix.** `CommitNumbers` owns the invariant: before a lock ends, the engine has each number that its process has issued. For an attached client it also reads the node's own header. Before a connection's command or close, the server forwards
the numbers of that process's attached clients.

| Rejected option | Reason |
|---|---|
| Read every attached header for each operation of the socket | 20,000 cache misses with 20,000 processes. |
| Let the server raise its own header | One process with corrupt memory would spoil the numbers of all connections. The engine validates them. |
| Say in the manual that both must be of one kind | That narrows the promise. |

**Cost.** One more load for each operation of an attached process. While any process is attached, each command of the socket takes a mutex and a lookup. Neither was timed.

**Test.** `tests/regression/pages/commit_number_skips_socket_lock.py`.
