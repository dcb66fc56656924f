# CLIENT-22: An argument above 16 MiB ended every lock

Found by an independent model's test of the socket and the Python clients. `set_value` raised `CommandError`, and the node
had closed the connection.

**Cause.** Only `write_disk` checked the size.

**Fix.** `encode_command` checks every argument.

**Tests.** `test_oversized_argument_is_refused_and_keeps_the_locks`. Scripts are in `tests/regression`.

**Cost.** None.
