# CLIENT-33: many child tasks delay the detection of a deadlock

Class 2, open. It is what remains of [CLIENT-24](bug-client-24-child-task-deadlocks.md).

**Effect.** If n queued requests depend on one `with` block, a deadlock through one of them lasts for up to n turns of about 0.3 s.

**Cause.** The node counts a lock toward one transaction, so the client offers it to each request in turn.

**Attempt.** One group for all these requests finds the deadlock at once, but makes siblings that wait for each other false victims. A
fix needs a directed edge between two transactions in the deadlock protocol.

**Test.** `tests/bugs/clients/many_child_tasks_delay_deadlock.py`, which is expected to fail.
