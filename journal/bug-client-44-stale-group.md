# CLIENT-44: a task's blocks count after its wait has ended

Class 2, open. An independent model's test of the clients found it.

**Effect.** A request for a parent's lock, 5 ms after its `wait([child], timeout)` has returned, closes a false cycle.

**Cause.** The fix of [CLIENT-24](bug-client-24-child-task-deadlocks.md) reads the tasks' dependencies every 50 ms. It stays for the reason in
[CLIENT-36](bug-client-36-joined-part.md). A callback on the parent's future would shorten the interval, but runs only after the parent's next step.

**Test.** `tests/bugs/clients/task_deadlocks.py false_stale_group`, which is expected to fail.
