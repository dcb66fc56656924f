# CLIENT-60: `end` after a prepared transaction's block did nothing

Leaving the `with` block detaches a prepared transaction, so that an exception cannot release its locks. A later `end` took the path of a repeated call,
which is silent, and the caller believed that the locks were gone. It now raises an error that names `end_prepared_transaction`.

Ending the transaction by its global ID was rejected: another session may have adopted it by then.
The test is in `test_prepared_commands.py`.
