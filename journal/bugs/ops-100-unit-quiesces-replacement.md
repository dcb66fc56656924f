# OPS-100: unit quiesces replacement

Found by a model-run tester. Stopping the unit on a replaced host made the healthy replacement refuse every transaction.

Cause: `ExecStop` named only the node's ID, and the command took the address from the record.

Fix: The unit passes `quiesce --local`, which changes nothing unless the member's incarnation answers on this host's socket. A PID would not do, since hosts can have equal ones.

Test: `tests/regression/operations/unit_stop_quiesces_replacement_node.py`.
