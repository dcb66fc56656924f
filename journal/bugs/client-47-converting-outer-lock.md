# CLIENT-47: a parent's converting lock had wrong deadlock edges

Class 2. An independent model's test of the fix of [CLIENT-35](client-35-converted-outer-lock.md) found it.

**Effect.** That fix hid a cycle through the lock and a sibling until the conversion ended. With `request_conversion`, a false cycle remained.

**Cause.** A lock is in one group. In the sibling's it added false edges, and outside it lacked a real one.

**Fix and cost.** The directed dependency of [CLIENT-33](client-33-many-child-tasks.md). A group ends before one of its locks converts, or depends on a second request.

**Tests.** `false_split_conversion` and `missed_during_conversion` of `tests/regression/clients/task_deadlocks.py`.
