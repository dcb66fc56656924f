# OPS-105: range blocker omitted

Found by a model-run tester. `blockers` and `waits` named no holder for a range behind older ranges that had once blocked.

Cause: A node kept only its oldest holders, before the caller tested the overlap.

Fix: A node reports every range holder that has blocked: up to 20,000 for `blockers`, which says so beyond that, and 2,000 for `waits`. Sending the waiters' ranges was rejected, since a node of 0.5.0 would refuse that query. Cost: longer answers.

Test: `tests/regression/operations/blockers_omits_range_blocker.py`.
