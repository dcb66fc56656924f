# OPS-106: not member refusals uncounted

Found by a model-run tester. No metric counted a quiesced node's refusals.

Cause: The client refused a transaction by itself, and told the node nothing.

Fix: It submits a `request_admission` without a transaction, which 0.5.0 ignores, and the node counts that. So the shared layout stays. Cost: one operation per refusal.

Test: `tests/regression/operations/metrics_omit_not_member_refusals.py`.
