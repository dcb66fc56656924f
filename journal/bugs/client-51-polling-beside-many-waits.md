# CLIENT-51: many queued tasks hide the deadlock of a polling task

Class 2. A model's review of the fix of [CLIENT-49](client-49-unreported-waits.md) found this remainder.

**Effect.** Beside 70 other waits, 4 of 18 cycles through a child that polls every 20 ms outlasted 2 s, some of them 6 s.

**Cause.** Beyond `MAX_IMMEDIATE_WAIT_COUNT`, a wait finds its parents only at the next update, which a short wait misses.

**Attempt.** The immediate search was the attempt. Without its limit, n children of a task with m blocks cost n × m steps.

**Test.** `tests/regression/clients/polling_parent.py poll_in_child 0.02 70`.

**Resolution.** [Explicit owners](../lock-owners.md): a request stays its owner's between polls.
