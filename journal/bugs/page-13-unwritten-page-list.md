# PAGE-13: `list_unwritten_pages` in an empty lockspace evicted the node

**Found by** a model-run tester.

**Symptom.** Beside 200,000 unwritten pages of another lockspace, each call blocked the engine for 0.1 to 0.2 s.

**Cause.** One operation skipped the pages of other lockspaces one at a time.

**Fix.** The store has one map for each lockspace.

**Test.** `tests/regression/pages/unwritten_page_list_evicts_node.py`.

**Cost.** None.
