# API-1: outcomes came from a stale copy of the mode

**Found by** an independent model's test of the library.

**Symptom.** In a pause of its node of 0.5 s, an attached process's conversion to PW returned `ok` beside another node's
EX. A down-conversion reported `timeout` after its old mode was gone.

**Cause.** The client ends a request itself if the node hangs or the lease has lapsed. It classified the request at that
time, from a mode that each polled grant overwrote. More generally, the engine ends a request at its grant, but the
client can undo it until the application receives it, and it accepted other requests in between.

**Fix.** One invariant: a request that can still fail is pending until the application receives its outcome, and its
lock accepts no other request meanwhile. `LockStateTable` has each lock's received mode, request number and phase. A
request is classified once, at its submission. The mode falls at the call and rises at the receipt of a grant with the
same generation and number. Every local outcome goes to the engine as `withdraw_conversion`. After a cancel or in a
rollback, the next request withdraws the pending one, which then ends as `cancelled`. After the destruction of a queue,
the next conversion reads the lock's state from the engine.

**Test.** The five cases of API-1 in `tests/regression`, such as
`tests/regression/api/stale_held_mode_grants_conversion.py`.

**Cost.** 40 bytes per handle in the client, instead of 2. *Hold at least* needs a second round trip to the engine
thread if it converts a lock. A second request before the first one's outcome is polled now always gets
`invalid_argument`.

**Rejected.** Deleting the client's copy: a hung node needs local outcomes. One atomic word per lock: the fencing token
and the latest explicit conversion do not fit, and separate words race with the reuse of a handle index.

**Errors of the first fix,** which independent models found. A rollback ignored an unpolled same-mode conversion
(`rollback_lowers_unpolled_conversion.py`), and took an unpolled failed one for pending
(`failed_conversion_defeats_rollback.py`). The next request ended a same-mode conversion as `cancelled`
(`same_mode_request_is_cancelled.py`); it is now granted, with an invalid value if it had not read one yet.
