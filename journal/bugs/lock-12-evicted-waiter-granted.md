# LOCK-12: an evicted node's waiter was granted EX

Found by a model-run test of 0.5.0. A departed owner's request stays in the queue until its chain has ended. `serve_requests` ended the chain, but `continue_request` granted before it called that.

**Invariant:** each change of a chain ends it at once if it can end. An open recalled chain then always has a first request that its predecessor blocks, so no caller can grant from the outdated queues.

Test: `locks/evicted_waiter_is_granted.py`.

The [removal of direct grants](../direct-grants-removal.md) has since replaced this fix. The regression script remains.
