# WAIT-11: a timeout reaches its caller late (open)

**Found by** a model's comparison of the guarantees with their earlier text. Version 0.3.1 had added two exceptions to "timeouts and
cancels complete on time". The promise is restored, and they are this bug.

**Causes.** The Python package leaves the timeout to its node, and gives a silent one 0.5 s more. And under overload, sessions are woken
oldest transaction first, also for a timeout.

**Test.** `waits/hung_node_delays_timeout.py`, for Python.

**No fix was built.** Without that allowance, a timeout shorter than the node's answer would fail requests for free locks.
