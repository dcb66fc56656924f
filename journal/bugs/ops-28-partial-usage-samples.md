# OPS-28: `bench` omitted a late node from its samples

**Found by.** `test_ticketing_reports_every_figure_on_each_backend` on a host with CPU steal: 2,064 live resources of 3,000.

**Cause.** The report sums each sample over the nodes. A worker that woke late stored only the newest due sample, so the earlier sums lacked its part.

**Fix.** It stores every due sample, except those from before its start or during an injected pause.

**Test.** `test_usage_samples_include_a_worker_that_runs_late`.
