# DL-2: an ended request caused a deadlock error

**Found by** an independent model's test of the library.

**Symptom.** After SIGTERM, `terminate` or the death of a process had ended a request, another request got `deadlock`
for a cycle through it.

**Cause.** A stopped client's locks stay in the engine until its writes have completed and its lease has expired.
Detection still saw them.

**Fix.** Detection asks the driver whether a lock's client is stopped, and ignores its requests and held modes from that
instant.

**Test.** `tests/regression/deadlock/ended_request_causes_deadlock_error.py`.

**Cost.** One virtual call for each reported lock. The ended request keeps its queue position until the cleanup, as
before.

**Rejected.** Cancelling the requests at the stop: many need slices, between which detection runs, and a client could
receive `cancelled` instead of `fenced`.

**Missed at first.** An independent model's review showed the same error after the close or termination of a socket
connection (`tests/regression/deadlock/closed_connection_causes_deadlock_error.py`). The server now marks the connection as
closed first, and no lock of such a connection is confirmed.
