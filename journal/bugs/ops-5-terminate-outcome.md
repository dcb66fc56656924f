# OPS-5: `terminate` reported a false refusal

**Found** by an independent model's test of the operator tools. The session ended, but the command said that it could
not be terminated.

**Cause.** The command derived the outcome from the operator's file, which had a fence agent that the node did not.

**Fix.** The node's answer says whether it has an agent. This changes the operator protocol.

**Test.** `tests/regression/operations/terminate_reports_false_refusal.py`.
