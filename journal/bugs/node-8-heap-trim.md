# NODE-8: a heap trim evicted a survivor

**Found by** an independent model's test of an embedding host with a half-freed heap of 12 GiB.

**Cause.** `malloc_trim` makes one system call per large free block, while it holds an arena that the node's threads need.

**Fix.** The trim waits until the process has at most 512 MiB of private resident memory. The cost is that a larger process keeps its freed heap.

**Test.** `HeapTrimmerTest.DoesNotTrimAboveMaxResidentSize` and `tests/regression/node/heap_trim_evicts_survivor.py`.
