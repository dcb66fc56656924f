# REC-53: a leave blocks unrelated names while a fence agent fails (open)

Class 2. **Found by** an independent model's test of the operator's tools.

**Symptom.** While a killed node awaited its agent, the leave of another node blocked 15 to 20 of 40 unused names, and its `@N/` names.
After two restarts it was 33 of 40. They stay blocked until the agent succeeds or `confirm-fence` runs.

**Cause.** Only the master of a name knows the failed node's locks on it. It copies them to its witnesses in `Step::recovering`, which waits for the agent.
If it departs earlier, its successor must assume that the failed node holds any of those names.

**No fix was attempted.** The copies cover only retained locks. Before the fence, the failed node's read locks and the bounds in its witness records
are in force too, so they would have to be copied, and restored as locks of an owner that has not expired. A mistake there grants a conflicting lock.
A leave cannot wait instead, since an agent may fail indefinitely.

**Test.** `tests/regression/recovery/leave_during_pending_fence.py`, expected to fail.
