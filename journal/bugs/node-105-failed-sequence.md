# NODE-105: the timeout of one large `acquire_all` evicted its node

**Found by** a model-run tester.

**Symptom.** Without a fault, a call for 100,000 names caused a demotion, and one for 1.5 million an eviction.

**Cause.** `advance_sequences` was bounded for each call, but every operation called it. The caller's releases are operations, so one round
cancelled up to 512 × 1,024 requests.

**Fix.** All calls between two runs of the timers share one slice.

**Cost.** After each 1,024 advanced requests, the next one waits for the end of that iteration.

**Test.** `tests/regression/node/failed_acquire_all_evicts_node.py`, `RequestStepSizeTest.OperationsShareOneSliceOfFailedSequence`.
