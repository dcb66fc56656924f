# NODE-110: a leave with millions of queued requests ended in an eviction

**Found by** a model-run tester.

**Symptom.** After SIGTERM with 3 million queued requests, the node was evicted and exited with 1.

**Cause.** `Engine::leave` failed every request in one step, although its clients had stopped and had failed those requests by themselves.
Each epoch also visited every wait, to find the postponed `queued` events.

**Fix.** The engine fails no request of stopped clients. It lists the postponed events, and reports them in slices.

**Cost.** None.

**Test.** `tests/regression/node/leave_with_many_waits_is_evicted.py`, `RequestStepSizeTest.LeaveVisitsNoRequestOfStoppedClients`.
