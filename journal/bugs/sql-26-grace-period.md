# SQL-26: No transaction could commit in its node's grace period

Found by an independent model's test of the clients. After SIGTERM to the node, `COMMIT` held its locks for the whole period,
and then failed.

**Cause.** A commit locks the log and the catalog in further transactions, which a leaving node refuses.

**Fix.** After that refusal, they join the session's transaction.

**Test.** `test_running_transaction_commits_while_its_node_leaves`.

**Cost.** None.
