# NODE-106: large transactions that were prepared or ended together evicted their node

**Found by** a model-run tester.

**Symptom.** Without a fault, 40 transactions of 50,000 locks evicted their node.

**Cause.** Such an operation is one step, but counted as one operation of a round, and a round gave every client its turn. After a long
iteration, the peers' input also waited until all earlier operations had run. With only the first two causes removed, `--end` still showed
the eviction.

**Fix.** The engine reports the locks of an atomic change as work. A round ends after 8,192 units of work, and the next begins with the
following client. An operation of that size also ends the merge of operations and input after a stall.

**Cost.** Behind such an operation, a local request can reach its master after a later request of a peer. [NODE-50](node-50-large-resource-steps.md) has since
sliced these steps.

**Test.** `tests/regression/node/concurrent_prepares_evict_node.py`, also with `--end`. It needs an idle host, and there is no smaller test.
