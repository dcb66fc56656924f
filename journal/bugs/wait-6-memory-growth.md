# WAIT-6: long-lived processes grow through faults (open)

**Found by** an independent model's review of [the audit's journal](../audit.md), finding 35.

**Reproduced** once by the workload of `waits/memory_grows_through_faults.py`. A survivor had 61, 65, 83 and 82 MiB after 0, 6, 12 and 18
restarts of the others, and did not grow without restarts.

**Cause.** It is no leak. Over 36 restarts, the survivor stayed between 81 and 83 MiB from the sixth on, while the locks that it mastered rose from 100,000 to
300,000, because the restarting nodes were demoted. After both promotions it still mastered 200,000. A resource moves only in the rebuild in which
its shard moves, and only if no member is demoted then. Otherwise it keeps its master until its last lock ends. That this also explains the audit's growth is
an inference. `waits/promoted_node_masters_nothing.py` shows it with two drains.

**No fix was attempted.** A later move would have to withdraw the resource's directory entry in the same rebuild. A mistake there gives one name two masters,
whereas this bug costs a bounded amount of memory.

**Fixed later** by the [live handover](../handover.md), which moves resources at any time.
