# OPS-108: near limit alert

Found by a model-run tester. `InterlockNearLimit` fired for nearly empty lockspaces, and not for a full named one.

Cause: It divided all lockspaces' locks by the limit of `default`.

Fix: It uses the `interlock_lockspace_*` series.

Test: `tests/regression/operations/near_limit_alert_counts_other_lockspaces.py`.
