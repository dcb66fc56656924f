# CLIENT-14: Transaction.id was empty

Found by an independent model's test of the socket and the Python clients. After `begin_transaction(victim_cost=1)` on a
paused node.

**Cause.** It used a later command as a barrier, which overtook `TXN.BEGIN`.

**Fix.** It waits for the begin itself.

**Tests.** `clients/empty_transaction_id.py`. Scripts are in `tests/regression`.

**Cost.** None.
