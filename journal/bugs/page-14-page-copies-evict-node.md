# PAGE-14: one release that granted 32,000 requests with page buffers evicted the node

**Found by** a model-run tester.

**Symptom.** The engine stalled for up to 2 s.

**Cause.** It copied the page for every new grant in one step.

**Fix.** A round copies at most 1 MiB. The other grants stay held back until later rounds.

**Test.** `tests/regression/pages/page_copies_evict_node.py`.

**Cost.** None.
