# CLIENT-33: many child tasks delayed the detection of a deadlock

Class 2. It remained of [CLIENT-24](client-24-child-task-deadlocks.md), which an independent model's test of the clients found.

**Effect.** If n queued requests depended on one `with` block, a deadlock through one of them lasted for up to n turns of about 0.3 s.

**Cause.** The client could only merge locks into one transaction. A lock is in one transaction, so the client offered it to each request in turn.
A merge also adds edges in both directions, which caused CLIENT-36 and CLIENT-47.

**Fix.** The detector sees exactly the real waits. A *dependency* is one directed edge, from a transaction to a queued request. `LOCK.DEPEND` adds it,
and each round reports and confirms it as it does a lock. The rotation, the retries of refused groups and the guards around the transaction are deleted.
A group remains only where it adds no other edge, so that an operator still sees one ID for nested blocks.

**Rejected.**

- An ordinary request of the parent for a private name that the child holds. That request can be the victim, ignores the child's victim cost, and
  leads to all requests of the child's transaction.
- Reporting a lock once for each transaction that it counts toward. It needs no new message, but misses the locks of a joined part on another node.
- Confirming a dependency by its request's version. A parent that polls would then keep other cycles through that request from being confirmed.

**Failed attempts.** The property tests broke two versions of the bulk selection. A dependent's requested mode can close a cycle that contains none of its
requests. Deferring such a transaction gave victims whose cycles were not minimal, and so did merely dropping the victims that needed a cancelled mode.
Those modes are now present from the start, and a search verifies the component's victims if one of them is cancelled.

**Tests.** `tests/regression/clients/many_child_tasks_delay_deadlock.py` and `tests/test_python_deadlocks.py`. Each property of `deadlock_property_test` also runs with random dependencies.

**Cost.** Peer protocol 6, and the Python package needs a node of 0.3.2. A node has at most 100,000 dependencies. Around many children, a lock counts only once
the client has read its blocking notice. A block's lock around a request of the transaction now keeps its own ID in `locks`. A component whose victims
need verification takes further rounds.
