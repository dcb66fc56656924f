# CLIENT-1: LOCK.ATLEAST reported a mode that was still queued

Found by an independent model's test of the socket and the Python clients. `LOCK x PR ASYNC` and then `LOCK.ATLEAST x EX`
replied EX beside another node's PR.

**Cause.** The engine had granted the first request, so it accepted the second. The server matches events by lock ID, so the
first grant completed the second request.

**Fix.** The server refuses `LOCK.ATLEAST` while the transaction has an `ASYNC` request for that name. Python waits for the first
outcome instead, or raises `CommandError` if that request is queued and no call awaits it.

The first fix relied on the library's refusal of a second request. An independent model's test broke it with an `ASYNC` hold
that changes nothing, and with a `CANCEL` that replies 0, after both of which the library accepts one
(`clients/pipelined_hold_takes_earlier_grant.py`).

**Tests.** `clients/hold_at_least_false_grant.py`. Scripts are in `tests/regression`.

**Cost.** A pipelined `LOCK.ATLEAST` behind an `ASYNC` request for its name is always refused. Before, that depended on
timing.
