# CLIENT-36: a child task's lock counted as its parent's transaction's

Class 2. An independent model's test of the clients found it.

**Effect.** A transaction awaited a child that held a lock outside it and waited for another. A part with `join_id` that requested the first lock got `DeadlockError`.

**Cause.** A group is symmetric. To show that the transaction waits for the child, [CLIENT-24's fix](client-24-child-task-deadlocks.md) made the child a part of it.

**Fix and cost.** The directed dependency of [CLIENT-33](client-33-many-child-tasks.md). Python no longer groups a lock with the transaction.

**Test.** `tests/regression/clients/task_deadlocks.py false_joined`.
