# CLIENT-35: a child task's conversion made its sibling a false victim

Class 2. An independent model's test of the clients found it.

**Effect.** One child converted a lock of its parent's block while a sibling waited. A request got `DeadlockError` without a cycle.

**Cause.** The fix of [CLIENT-24](client-24-child-task-deadlocks.md) put that lock in the sibling's group, so the sibling's locks seemed to wait for the conversion.

**Fix.** A lock whose conversion a call awaits is in no other request's group. It leaves them before `CONVERT`, and returns after the outcome.

**Test.** `tests/regression/clients/task_deadlocks.py false_conversion`.

**Cost.** Two more commands for such a conversion.
