# CLIENT-44: a task's blocks counted after its wait had ended

Class 2. An independent model's test of the clients found it.

**Effect.** A request for a parent's lock, 5 ms after its `wait([child], timeout)` had returned, closed a false cycle.

**Cause.** The fix of [CLIENT-24](client-24-child-task-deadlocks.md) read the tasks' dependencies only every 50 ms.

**Fix.** `LOCK.UNDEPEND` is sent before the parent's next step. Each future between the two tasks gets a callback, ahead of the one that wakes the parent.
The node applies the command ahead of up to 256 others, even during a disk write. [CLIENT-50](client-50-dependency-behind-writes.md) remains.

**Failed attempt.** At first only the timer restored a dependency, so a model's review found cycles of polling parents that lasted over 6 s. The callback now
looks again in the next iterations of the loop, for up to 64 children.

**Tests.** `tests/regression/clients/task_deadlocks.py false_stale_group` and `polling_parent.py`.

**Cost.** The client removes and adds again the done callbacks of those futures.
