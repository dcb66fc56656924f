# CLIENT-18: A large reply took quadratic time

Found by an independent model's test of the socket and the Python clients. A query of 20,000 holders defeated timeouts for up
to 9 s.

**Cause.** The reply was parsed from its start after each read, and reading went on while input was available.

**Fix.** The parser keeps its open aggregates, and each wake-up reads once.

**Tests.** `clients/large_reply_stalls_python_client.py`. Scripts are in `tests/regression`.

**Cost.** None.
