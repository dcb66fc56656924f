# API-26: a periodic signal restarted the timeouts of `attach` and `leave`

**Found by** an independent model's test of the library.

**Symptom.** With a hung node, neither call returned.

**Cause.** An interrupted `poll`, `connect`, `recvmsg` or `sendmsg` began again with its whole timeout.

**Fix.** Each call has one absolute deadline. The transfer of a descriptor polls, and ends when the client stops.

**Test.** `tests/regression/api/periodic_signal_removes_timeouts.py`, `tests/regression/api/periodic_signal_timeout.py`.

**Cost.** None.
