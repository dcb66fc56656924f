# SQL-111: an authorizer that denied pragmas failed a first `BEGIN IMMEDIATE`

Found by a model-run test of the fix of SQL-100; no release has it. The authorizer saw the extension's `PRAGMA mmap_size`. An automatic extension now prepares that when the connection opens.

Test: `sqlite/authorizer_fails_first_transaction.py`.
