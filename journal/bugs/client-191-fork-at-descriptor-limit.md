# CLIENT-191: the child of a Python process without a free descriptor kept its parent's locks

**Found by** a model-run tester of the clients. 0.5.0 has it.

**Cause.** The fork handler opened a placeholder before it replaced the inherited socket, and Python ignores a handler's `EMFILE`.

**Fix.** It closes the inherited descriptor first. The child has one thread, so nothing else can take that number.
A second tester showed that a socket above the limit ended the loop, so one without a placeholder now stays closed (`forked_child_above_descriptor_limit_keeps_locks.py`).

**Test.** `tests/regression/clients/forked_child_at_descriptor_limit_keeps_locks.py`.
