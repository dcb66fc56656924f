# PAGE-6: an evicted node returned an overwritten page as `current`

**Found by** a model-run tester.

**Symptom.** A node that was cut off returned its copy as `current`, and its value as valid, after another node had
changed both.

**Cause.** Only grants passed the lease check.

**Fix.** A read's delivery and `get_value` check the lease after they have the data. Without one, the page is `unknown`
and the value is invalid.

**Test.** `tests/regression/pages/evicted_node_reads_stale_page.py`.

**Cost.** During a disk outage, a holder reads no page and no valid value. `get_value` reads the clock.
