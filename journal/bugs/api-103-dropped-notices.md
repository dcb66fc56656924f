# API-103: blocking notices beyond 4.2 million were dropped

**Found by** a model-run tester.

**Symptom.** A queue with 5 million cached locks that was not polled for 14 s lost 800,000 notices, so the request that they blocked stayed
queued.

**Cause.** `Port` dropped notices beyond a backlog limit, after the engine had recorded them as sent.

**Fix.** Beyond that limit, notices are merged by handle index, and join the backlog as it drains, unless their lock has ended. Removing the
limit would let a queue that nobody polls grow for ever.

**Cost.** Up to 80 bytes for each handle of a client that is over the limit. A merged notice can follow later events of its lock, but never
the lock's end.

**Test.** `tests/regression/api/notices_dropped_beyond_backlog.py`, `PortTableTest.MergesNoticesBeyondBacklogLimit`.
