# REC-41: a late rejoin after a self-fence loses the persistent locks

Class 1. **Found by** an independent model's review of the fix of [REC-37](rec-37-joiner-after-self-fence.md).

**Symptom.** With fence agents, a client outlived the self-fence of the only member by 15 s. A joiner started alone, and all orphans ended.
In a variant, a member that had joined after the marked one's eviction left last, without waiting.

**Cause.** A joiner took the expiry of a timeout for proof that the process with the locks had ended. And the mark vanished with the evicted entry.

**Fix.** No timeout ends a joiner's wait. Only the entry's replacement or eviction does: by the rejoin, a new process of that node, a running member or `interlock evict`.
Two new processes of marked nodes would then wait for each other, so each clears its own node's mark.
`NodeHistory::was_restarting` keeps the mark after the eviction, so that a later joiner delays its leave too.

**Rejected.** A mark that the rejoining process renews fails for a paused process, a lost disk path, and an embedded node that is opened late.

**Rest.** A leave's wait is still finite: [REC-45](rec-45-last-leave-before-rejoin.md). An embedding process with a fence agent must exit,
which is a failure of all members if it was the only one.

**Tests.** `tests/regression/recovery/late_rejoin_loses_orphans.py`, and in `SelfFenceTest`, `JoinerWaitsForLateRejoin` and the three tests after it.
`JoinerStartsAloneIfMemberNeverReturns` required the loss. The script's `--evict` and `RestartedProcessesDoNotWaitForEachOther` replace it.

**Cost.** Availability: if the last member fences itself with persistent locks and never returns, no node joins until an operator starts or evicts it.
The joiner's error names both. One optional byte per node history in the record.
