# REC-53: a leave blocks unrelated names while a fence agent fails

Class 2. **Found by** an independent model's test of the operator's tools.

**Symptom.** While a killed node awaited its agent, the leave of another node blocked 15 to 20 of 40 unused names, and its `@N/` names.
After two restarts it was 33 of 40. They stay blocked until the agent succeeds or `confirm-fence` runs.

**Cause.** Only the master of a name knows the failed node's locks on it. It copies them to its witnesses in `Step::recovering`, which waits for the agent.
If it departs earlier, its successor must assume that the failed node holds any of those names.

**Fix.** A leave cannot wait, since an agent may fail indefinitely. But until the fence, the failed node's locks can neither rise nor end. So each master now copies them in `Step::fencing`, in every mode,
with the witness records that it has inherited. The successor treats these *bounds* like the witness records of a master that has not expired, for which the code existed. A leave waits for their confirmation.

The hard case was a fence that succeeds between the copy and the takeover: a handler may then have released or adopted a lock. A message that withdraws the bounds could be lost with its master.
So the successor decides by the record of the new epoch, and discards the bounds unless every fence is still pending. The shards then freeze, as before, but only for a recovery that can proceed.

The bounds need protocol version 8.

**Tests.** `tests/regression/recovery/leave_during_pending_fence.py`, `PendingFenceTest`, and the simulator's fence seeds.
