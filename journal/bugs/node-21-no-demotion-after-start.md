# NODE-21: a member that paused just after its join was never demoted

Class 2. **Found by** one failure of `test_status_names_the_demoted_node_that_stalls_a_rebuild`, at 5781a4d.

**Symptom.** Three nodes had joined within 8 ms, with timing settings that prevent eviction. The oldest was paused, and no demotion followed in 60 s.

**Cause.** A peer counted as late only once it had answered a first ping, because that answer may wait for the connection.
The exception had no bound. Invariant: every unanswered ping becomes overdue.

**Fix.** The first answer has a threshold of 1 s. A member from which no message has ever arrived is still left to the eviction policy.

**Test.** `DemotesNodeThatPausesBeforeItsFirstAnswer` fails without the fix for all eight seeds. The window is a few milliseconds on
a real cluster, so that the failure of the Python test has this cause is inferred from its symptom.

**Unexplained.** With the fix, about ten of 1,000 real starts had no demotion within 3 s, while the host ran many builds. Both observers
found the member overdue. A slow `fdatasync` of the record's swap would explain that. Later runs of the same loop, for 25 minutes of process time, had no such case.

**Cost.** None.
