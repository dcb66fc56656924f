# CLIENT-52: many queued tasks stall the event loop

Class 2, a side effect of the fix of [CLIENT-33](client-33-many-child-tasks.md). CI found it on a slow host.

**Effect.** With 5,000 queued children of a transaction's block, the loop stalled for 0.95 s.

**Cause.** One step searched the parents of every wait, and sent a `LOCK.DEPEND` for each. Each command was a `Call`, whose objects
started a full garbage collection. That visited 70 objects per queued task.

**Fix.** An update visits 128 waits per iteration, its commands have no `Call`, and a queued task has 37 objects.

| Version | Longest stall on a busy host |
|---|---|
| Before | 1.35 s |
| Slices alone | 0.6 to 0.7 s, of which over 90% was one collection |
| Also no `Call` | 0.04 to 1.2 s, like 0.3.1, depending on when the last collection ran |
| Also fewer objects | 0.04 to 0.13 s, and up to 0.34 s beside a busy loop on each CPU |

**Failed attempt.** With one slice per iteration, a model's review found cycles of 3 s beside 50 ms of other work in each iteration.
A late update now continues for as long as it was delayed, up to 50 ms: `test_update_takes_few_iterations_of_a_busy_loop`.

**Tests.** `tests/regression/clients/queued_child_tasks_stall_event_loop.py`, `test_update_of_many_waits_runs_in_slices` and
`test_queued_task_adds_few_objects_to_a_garbage_collection`.

**Cost.** An update of 5,000 waits takes up to 40 iterations of the loop.

**Limits.** A full collection still grows with the tasks. So does the step in which a parent stops awaiting queued children, by about 20 µs for each:
[CLIENT-44](client-44-stale-group.md) needs every `LOCK.UNDEPEND` before the parent resumes.
