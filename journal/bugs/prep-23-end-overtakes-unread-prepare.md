# PREP-23: an end by ID overtook a prepare that its node had not read

A model-run tester found it in the first fix of [PREP-11](prep-11-end-overtakes-prepare.md), by pausing the node for 70 ms. 11 to 13 of 30 transactions were prepared after their end.

**Cause.** The flush covered only the prepares that the engine had begun.

**Fix.** The socket starts no prepare for a closed connection, and the node cancels one that was called before the end arrived. PREP-11 has the options and the cost.

**Tests.** `EndByIdCancelsOnlyPrepareThatWasCalledBeforeIt`, `tests/regression/prepared/end_by_id_overtakes_unread_prepare.py`.
