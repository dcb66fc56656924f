# SOCK-10: partial exec reply

Found by a model-run tester. After a kill or restart during `multi()`, node-redis never completed another array reply, and kept its lock.

Cause: The node sent the header of `EXEC`'s array before the block had run, and that library's parser keeps a partial array through a reconnection.

Fix: the array is withheld until it is complete, or has 16 MiB. As with Redis, a reply that exceeds the socket's buffer can still be cut. Cost: a client no longer sees a block's first replies while a later command waits.

Test: `tests/regression/clients/partial_exec_reply_breaks_node_redis.py`.
