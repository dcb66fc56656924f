# NODE-165: a takeover with a million pending requests demoted and evicted further nodes (fixed in part)

**Found by** [the sweep](../limits-sweep.md), which a model ran. It was not shown with real processes.

**Symptom.** A million requests waited, each on its own name. One demotion led to five more, and then to an eviction.

**Cause.** A late iteration runs up to 32 urgent slices, and their own time made the next one late. Only sent messages limited that, and an update of a resource need send none, so steps took 0.1 s.
After 7.5 s of such takeovers, each master looked at all its requests in one step of 0.8 s.

**Fix.** Those updates count in the `WorkBudget`, and no further urgent slice follows once it is spent. The search for stalled requests is a scan within the budget.

**Cost.** An iteration updates about 1,024 requested resources at most.

**What remains** is in the sweep's entry.

**Test.** `StepWorkTest.StalledRequestsAreRefusedInSlices` for the search. The first cause has no test, since simulated steps take no time.

The remainder is listed as NODE-167, with an expected failure in `tests/regression/node/large_shapes_demote_nodes.py`.
