# OPS-103: failed quiesce retires node

Found by a model-run tester. A `quiesce` that failed for its silent target left that node mastering nothing.

Cause: Only the other members were checked before the record changed.

Fix: A silent target is a risk too, so nothing changes. If it falls silent later, the error names `unquiesce`.

Test: `tests/regression/operations/failed_quiesce_leaves_node_retiring.py`.
