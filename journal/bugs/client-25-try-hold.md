# CLIENT-25: hold_at_least(no_wait=True) waited

Found by an independent model's test of the socket and the Python clients. It waited behind another task's queued request for
the name.

**Cause.** The local wait ignored `no_wait`.

**Fix.** It raises `ConflictError` once that request is queued.

**Tests.** `clients/try_hold_waits_for_other_task.py`. Scripts are in `tests/regression`.

**Cost.** None.
