# OPS-3: a repeated `evict` omitted the fence

**Found** by an independent model's test of suspected lock faults. After an interrupted `evict --keep-out`, the second
exited with 0, and the node's write landed.

**Cause.** The command fenced only a member that it had itself removed from the record.

**Fix.** It fences every departure of the node that the record still has, whoever made it. A fence is idempotent, and
costs one disk request.

**Test.** `tests/regression/operations/repeated_evict_omits_fence.py`.
