# PREP-7: repeated transaction id

A model-run tester found it. Two orphans outside any transaction had one transaction ID, and a purge released both.

**Cause.** That ID was the lock ID, whose generation wraps after 2^25 locks.

**Fix.** The ID also has the number of wraps at the lock's creation. A new ID only for persistent locks would have changed it under a running deadlock search.

**Cost.** 4 bytes for each lock outside a transaction, after the first wrap.

**Tests.** `tests/regression/prepared/orphans_share_transaction_id.py`.
