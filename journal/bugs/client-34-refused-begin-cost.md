# CLIENT-34: a refused `begin_transaction` left its victim cost

Class 3. An independent model's review of the clients found it. It was not shown on a real cluster.

**Effect.** After `TryAgainError` from `begin_transaction(victim_cost=n)`, the next transaction with the default cost had the cost n.

**Cause.** `TXN.COST` precedes `TXN.BEGIN`, whose refusal does not end the connection's transaction.

**Fix.** The client resets the cost before it raises.

**Test.** `test_refused_begin_leaves_no_victim_cost`, which checks the commands.

**Cost.** One round trip to the node after such a refusal.
