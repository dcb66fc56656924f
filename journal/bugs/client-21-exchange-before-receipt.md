# CLIENT-21: A conversion between CW and PR ended the old mode too early

Found by an independent model's test of the socket and the Python clients. After `CONVERT ... ASYNC` or `request_conversion`,
another node got a conflicting mode before the client had the grant.

**Cause.** The server's own poll counted as the application's receipt.

**Fix.** The server confirms the grant once the client has read all its output (`SIOCOUTQ`), or sends another request for the
name. Python reads in the background, so it [converts through PW](client-8-exchange-revert.md). Refusing `ASYNC` there
was rejected, since it would break correct programs.

**Tests.** `clients/exchange_ends_old_mode_before_delivery.py`,
`test_python_exchange_keeps_the_prior_mode_until_it_is_reported`. Scripts are in `tests/regression`.

**Cost.** The server polls such a connection until it has read.

**Resolution.** The request for PW caused CLIENT-55, and [`KEEP`](../lock-owners.md#conversions-between-cw-and-pr-client-55) has replaced it.
