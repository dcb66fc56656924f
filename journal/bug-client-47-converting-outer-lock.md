# CLIENT-47: a parent's converting lock has wrong deadlock edges

Class 2, open. An independent model's test of the fix of [CLIENT-35](bug-client-35-converted-outer-lock.md) found it.

**Effect.** That fix hides a cycle through the lock and a sibling until the conversion ends. It also omits `request_conversion`.

**Cause.** A lock is in one group. In the sibling's it adds false edges, and outside it lacks a real one. The fix stays, because a delay
ends with the conversion and cancels nothing wrongly. Both need the directed edge of [CLIENT-33](bug-client-33-many-child-tasks.md).

**Tests.** `false_split_conversion` and `missed_during_conversion` of `tests/bugs/clients/task_deadlocks.py`, which are expected to fail.
