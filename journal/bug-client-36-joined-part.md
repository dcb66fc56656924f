# CLIENT-36: a child task's lock counts as its parent's transaction's

Class 2, open. An independent model's test of the clients found it.

**Effect.** A transaction awaits a child that holds a lock outside it and waits for another. A part with `join_id` that requests the first lock gets `DeadlockError`.

**Cause.** A group is symmetric. To show that the transaction waits for the child, [CLIENT-24's fix](bug-client-24-child-task-deadlocks.md) makes the child
a part of it. The client ends that before its own requests, but cannot see those of another client.

**Why that fix stays.** Without it, a real deadlock through such a child never ends, whereas a false victim can retry. Like
[CLIENT-33](bug-client-33-many-child-tasks.md), this needs a directed edge between two transactions. That has not been attempted.

**Test.** `tests/bugs/clients/task_deadlocks.py false_joined`, which is expected to fail.
