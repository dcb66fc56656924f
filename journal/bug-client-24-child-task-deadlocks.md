# CLIENT-24: deadlocks through child tasks and shared locks were missed

Class 2. An independent model's test of the clients found it.

**Effect.** Nested `async with` blocks hung if `wait_for` or `gather` ran the inner request. So did two threads' waits that shared a lock,
until the first of them ended.

**Cause.** A request was grouped only with the blocks of its own task, and a lock stayed in the first group that took it.

**Fix.** While a task's request is queued, the client finds the tasks that await it from their done callbacks, and adds their blocks' locks.
A lock that several requests need moves between their groups at random intervals.

**Rejected.** Inheriting scopes through `contextvars` makes a task that nobody awaits a false victim. Merging the groups that share a
lock does that to siblings that wait for each other.

**Tests.** `tests/bugs/clients/child_task_deadlock_undetected.py` and `tests/test_python_deadlocks.py`, which also checks for false victims.

**Cost.** A timer of 50 ms while an asyncio request is queued. For that long after a task stops awaiting its child, or after the transaction
queues a request, the old group still counts. The client reads private attributes of asyncio; if they change, it misses these deadlocks again.
[CLIENT-33](bug-client-33-many-child-tasks.md) remains.
