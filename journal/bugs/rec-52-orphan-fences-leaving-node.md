# REC-52: a rolling restart fenced healthy hosts if an orphan existed

Class 2. **Found by** an independent model's test of the operator's tools.

**Symptom.** With one orphan and no client lock, a rolling restart ran the fence agent against two of three hosts.

**Cause.** One flag of a leave meant both that a lock must outlast the node, and that its host may still write. Every persistent lock set it,
and the orphan passed from each leaving node to another.

**Fix.** The leave has two flags. The agent runs only if a client holds CW, PW or EX, or a recovery handler is running. An orphan in such a mode
needs no agent: any node could already adopt or purge it without one.

**Test.** `tests/regression/recovery/orphan_fences_leaving_node.py`. It also requires the agent after a leave with a held persistent EX.

**Cost.** One more scan of the node's locks in a leave. No format changes.
