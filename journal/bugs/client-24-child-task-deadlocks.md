# CLIENT-24: deadlocks through child tasks and shared locks were missed

Class 2. An independent model's test of the clients found it.

**Effect.** Nested `async with` blocks hung if `wait_for` or `gather` ran the inner request. So did two threads' waits that shared a lock,
until the first of them ended.

**Cause.** A request was grouped only with the blocks of its own task, and a lock stayed in the first group that took it.

**Fix.** While a task's request is queued, the client finds the tasks that await it from their done callbacks, and adds their blocks' locks.
A lock that several requests need moves between their groups at random intervals.

**Rejected.** Inheriting scopes through `contextvars` makes a task that nobody awaits a false victim. Merging the groups that share a
lock does that to siblings that wait for each other.

**Failed attempt.** The same test of the clients broke the first version in three ways. It counted a wait for the first of several tasks. It
took a child out of the transaction only at the next update, after a sibling's request had closed a false cycle; now `LOCK.UNGROUP` precedes
that request. And an update took quadratic time.

**Tests.** `tests/regression/clients/child_task_deadlock_undetected.py` and `tests/test_python_deadlocks.py`, which also checks for false victims,
as do `first_completed_wait_causes_false_deadlock.py` and `sibling_task_causes_false_deadlock.py`.
`queued_child_tasks_stall_event_loop.py` bounds an update, and later showed [CLIENT-52](client-52-event-loop-stall.md).

**Cost.** A timer of 50 ms while an asyncio request is queued. For that long after a task stops awaiting its child, the old
group still counts. The client reads private attributes of asyncio; if they change, it misses these deadlocks again.
[CLIENT-33](client-33-many-child-tasks.md) remains.
