# NODE-23: adoptions on a hot table get a healthy node evicted

**Found by** an independent model's test of the core.

**Symptom.** A handler that adopted 15,000 persistent CW locks of one table got its node evicted. So did 2,000 `ADOPT` requests beside 60,000 retained locks.

**Cause.** Each adoption visited every entry of its name, and hundreds of adoptions ran in one step.

**Fix.** The searches use the index by transaction, a cache of each hot name's modes, and stop at their answer. The entries that they
still visit count against the slice of tasks and the client's share of a round. The 15,000 adoptions now take 0.1 s.

**Test.** `tests/regression/node/handler_adoptions_evict_recoverer.py`, `adoptions_of_retained_locks_evict_node.py`.

**Cost.** None.
