# API-60: a timeout restarted when a hung node resumed

**Found** by the [history check](../history-check.md): one of 85,754 timeouts was still pending 1.27 s late, just after a pause of its node.

**Cause.** An attached process ends a request itself only while its node is silent. Otherwise the engine does, and it counted the timeout from when it read
the request. With a hang of 2 s, a timeout of 3 s ended after 5.0 s. *Hold at least* also waits for the node before it submits, which the engine could not see.

**Fix.** A request already carried a time, for the order after a pause. That is now the start of its timeout, and the engine subtracts the age.
It ignores the first millisecond, so the error of an attached process's clock offset ends no request early.

**Rejected:** a client that always ends its own requests at their deadlines. It would cancel a timeout below 20 ms before the master's answer, and wake for each one.

**Test.** `test_timeout_includes_a_hang_that_ends_before_it`.
