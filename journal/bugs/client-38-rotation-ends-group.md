# CLIENT-38: a rotation delayed other deadlocks

Class 2. An independent model's test of the clients found it.

**Effect.** At a round trip of 0.5 s, a cycle of two child tasks' own blocks lasted up to 6.1 s. `terminate` did not find the ID that `locks` had printed.

**Cause.** To move a parent's lock, the fix of [CLIENT-24](client-24-child-task-deadlocks.md) ended the child's whole group and began another transaction.

**Fix.** `LOCK.UNGROUP` takes the locks to remove, and the group keeps its ID. The ID still changes when a group enters or leaves the connection's
transaction, which belongs to [CLIENT-33](client-33-many-child-tasks.md).

**Tests.** `tests/regression/clients/rotation_delays_detection.py` and `abort_notices.py`.

**Cost.** The socket command has optional arguments.
