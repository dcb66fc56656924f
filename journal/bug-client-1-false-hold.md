# CLIENT-1: LOCK.ATLEAST reported a mode that was still queued

Found by an independent model's test of the socket and the Python clients. `LOCK x PR ASYNC` and then `LOCK.ATLEAST x EX`
replied EX beside another node's PR.

**Cause.** The engine had granted the first request, so it accepted the second. The server matches events by lock ID, so the
first grant completed the second request.

**Fix.** The library now refuses a request while the outcome of the lock's previous one is unreceived, so the socket replies
`ERR`. Python waits for the first outcome instead, or raises `CommandError` if that request is queued and no call awaits it.

**Tests.** `clients/hold_at_least_false_grant.py`. Scripts are in `tests/bugs`.

**Cost.** A pipelined `LOCK.ATLEAST` behind an `ASYNC` request for its name is always refused. Before, that depended on
timing.
