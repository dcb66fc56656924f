# CLIENT-9: A late refusal of begin_transaction closed the client

Found by an independent model's test of the socket and the Python clients. `TRYAGAIN` after the 0.5 s grace period ended
every lock.

**Cause.** The transaction's commands were already sent, so the client could not keep them out of another transaction.

**Fix.** They wait for the outcome of the begin, and raise its error.

**Tests.** `clients/late_begin_refusal_closes_connection.py`. Scripts are in `tests/regression`.

**Cost.** None: `TXN.BEGIN` already blocked the connection.
