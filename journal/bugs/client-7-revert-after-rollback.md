# CLIENT-7: A revert after a rollback closed the client

Found by an independent model's test of the socket and the Python clients. A cancelled `hold_at_least` and then a rollback
ended every lock.

**Cause.** The revert took any mode below the prior one for a conversion between CW and PR.

**Fix.** It converts to the intersection of both modes, and never closes.

**Tests.** `clients/cancel_then_lower_closes_connection.py`. Scripts are in `tests/regression`.

**Cost.** None.
