# OPS-107: transaction count doubles

Found by a model-run tester. `locks` doubled the count of transactions with only fast locks, and `status` reported `limit_reached`.

Cause: A transfer began the transaction in the engine, while its session still counted it.

Fix: The engine subtracts each such transaction until its announcement or end. Cost: one set entry for each.

Test: `tests/regression/operations/locks_command_doubles_transaction_count.py`.
