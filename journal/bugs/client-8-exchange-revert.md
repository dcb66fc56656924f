# CLIENT-8: A reverted conversion between CW and PR closed the client

Found by an independent model's test of the socket and the Python clients. Its timeout or interrupt ended every lock.

**Cause.** The node had already given up the old mode, so no revert existed.

**Fix.** Python requests PW, and converts down once the grant is reported. In asyncio that step does not suspend: a
cancellation there would report a failure after the old mode was gone, and returning before the acknowledgement would fail
another client's try-lock.

**Tests.** `clients/conversion_timeout_closes_connection.py`, `tests/test_python_model.py`. Scripts are in `tests/regression`.

**Cost.** A second round trip, which blocks the event loop for at most 0.1 s. Notices name PW.

**Resolution.** The request for PW caused CLIENT-55, and [`KEEP`](../lock-owners.md#conversions-between-cw-and-pr-client-55) has replaced it.
