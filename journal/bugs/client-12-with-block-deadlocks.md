# CLIENT-12: Deadlocks of nested with blocks were not detected

Found by an independent model's test of the socket and the Python clients. With an ended lock in the scope, with a timed or
asyncio `wait_for_grant`, and at `max_transaction_count`.

**Cause.** Errors of `LOCK.GROUP` were suppressed, and a wait that can be abandoned sent no group, since nothing could end
one.

**Fix.** Ended locks are omitted, a refused group ends the request with that error, and an abandoned wait sends the new
`LOCK.UNGROUP`. A request in a child task is CLIENT-24.

**Tests.** `clients/with_block_deadlock_undetected.py`, `clients/refused_lock_group_hides_deadlock.py`;
`test_expired_wait_for_grant_leaves_no_cycle` guards against false victims. Scripts are in `tests/regression`.

**Cost.** At the limit, a nested request that must wait raises `TryAgainError`.
