# OPS-9: the process list lost a running holder

**Found** by an independent model's test of the operator tools. A host was unfenced beside a former holder after a
refused second start of its node, or with the PID files `interlock.pid.0` and `interlock.pid.1`.

**Cause.** Each start replaced the list without a lock, and the running node appended to the unlinked file. The list's
name also replaced any extension of the PID file, so two nodes could share it, as they could their wait history.

**Fix.** Each operation opens and locks the file, and a query reads it anew. Only `.pid` is replaced in a name. A lock
for the node's lifetime was rejected: a fenced process that keeps its handle would make the next start fail instead of
wait. The first connection of a process costs a few more system calls.

**Tests.** `tests/regression/operations/process_list_loses_running_holder.py` and
`ProcessListTest.SharesFileWithSecondStartOfNode`.
