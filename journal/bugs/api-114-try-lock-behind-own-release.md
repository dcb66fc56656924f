# API-114: a try-lock conflicted with its thread's own released lock

Found by a model-run test of the fix of [API-105](api-105-write-of-other-handle.md), which caused it. No release has it.

**Cause.** While the process had a write whose event was unpolled, the node took any unread operation of another handle for a possible write. It deferred the release, and the thread's next request ran ahead of it.

**Fix.** **Invariant:** a release is deferred only behind a write that is in flight. `WriteScanner` looks for one among the other handles' unread operations, and visits each operation once.

| Rejected option | Reason |
|---|---|
| A count of submitted or completed writes in shared memory | It needs a new layout, so the library could no longer attach to a node of 0.5.0. |
| Hold back the client's later operations too | Two handles can then wait for each other. |

**Side effects.** Only the node changes, so old libraries, mixed clusters and a rollback are unaffected. A write in flight still lets a try-lock precede the release, as one on the same handle always has.
So does a backlog of over 8,192 operations and threads that no earlier scan has covered, since a step of the event loop is bounded.

**Tests.** `api/sibling_wait_refuses_own_try_lock.py`, and `api/release_overtakes_write_of_other_handle.py --backlog` for a write behind unread operations.
