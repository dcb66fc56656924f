# CLIENT-30: a cancelled Python adoption destroyed the orphan

Class 1. An independent model's test of the clients found it. It is REC-4 in the Python client.

**Effect.** A task in `transaction.adopt_orphan` was cancelled while its grant was unread, and the transaction's block ended before the
task ran again. The task got `CancelledError`, but the orphan was gone.

**Cause.** `TXN.END` preceded the revert, and the node counts an adoption as received once it has written the push.

**Fix.** Invariant: no end or rollback releases an adopted lock that the application has not received. Both first make such a lock an
orphan again. The transaction's later commands, and the next transaction, wait behind them.

**Test.** `tests/regression/clients/python_cancelled_adoption_ends_orphan.py`, and for the rollback
`test_rollback_keeps_the_orphan_of_a_cancelled_adoption`.

**Cost.** Beside an unreceived adoption, one round trip, and one more for each such adoption.

**Rejected.** `TXN.END ORPHAN` would also orphan the transaction's other persistent locks.
