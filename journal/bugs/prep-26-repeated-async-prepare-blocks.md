# PREP-26: a repeated asynchronous prepare can block its caller (open)

Found by a model-run test of the fix of PREP-25, which caused it. In a transaction with a savepoint, a second `prepare_transaction` asks the node whether the first has succeeded, and so waits through a pause of the node.

Left to try: let the outcome of the prepare mark the savepoints. A rollback must then wait for, or refuse during, an unanswered prepare.

Test: `prepared/repeated_async_prepare_blocks.py`, expected to fail.
