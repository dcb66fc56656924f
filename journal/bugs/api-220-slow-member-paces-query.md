# API-220: a slow, uninvolved member made each large query fail

**Found by** a model-run tester. The fix of [NODE-163](node-163-query-fills-link.md) caused it, and no release has it.

**Symptom.** A node held, mastered and queried 100,000 locks on one name. With a round trip of 0.2 s to another member, each query got `retryable` after 8.5 s.

**Cause.** One window covered all receivers, and only a barrier of all members confirmed it. It also kept the shortest round trip of any earlier query, and so stayed at 32 KiB.

**Fix.** Each receiver has its own window and its own queue of answers, and only its reply confirms them. A window that is unused for 50 ms forgets its measurements.

**Cost.** Each large query starts at 32 KiB again. A round trip that rises during a query still keeps its window small until the queries pause.

**Test.** `StepWorkTest.UninvolvedSlowMemberDoesNotPaceQuery`: 3,134 ms of simulated time before the fix, and 40 ms after it.
