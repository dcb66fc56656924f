# OPS-102: safe to stop is wrong

Found by a model-run tester. After "safe to stop", a node mastered resources (with `--force`, or after a promotion), or accepted transactions (after a rejoin).

Cause: The retirement was one change of the record, which a role change undid, and the refusals ended with the incarnation.

Fix: The process keeps the state, and requests its own retirement whenever it masters a lock. The command also begins it with `--force`, which the first version omitted, and which a node of 0.5.0 needs. It exits with 1 if resources remain. Cost: with `--force`, it waits up to `--wait` for a handover that an unrecovered departure or a demotion delays. A promoted node masters resources until it has handed them back. An embedded node's state ends with its `Node`.

Test: `tests/regression/operations/quiesce_reports_wrong_state.py`.
