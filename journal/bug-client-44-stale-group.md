# CLIENT-44: a task's blocks counted after its wait had ended

Class 2. An independent model's test of the clients found it.

**Effect.** A request for a parent's lock, 5 ms after its `wait([child], timeout)` had returned, closed a false cycle.

**Cause.** The fix of [CLIENT-24](bug-client-24-child-task-deadlocks.md) read the tasks' dependencies only every 50 ms.

**Fix.** `LOCK.UNDEPEND` is sent before the parent's next step. Each future between the two tasks gets a callback, ahead of the one that wakes the parent.
The node applies the command on arrival, even behind a disk write. Until it arrives, a cycle that closed during the wait can still lose a request, as with `CANCEL`.

**Test.** `tests/bugs/clients/task_deadlocks.py false_stale_group`.

**Cost.** The client removes and adds again the done callbacks of those futures.
