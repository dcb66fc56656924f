# OPS-6: `waits` omitted long waits

**Found** by an independent model's test of the operator tools. Row waits were missing beside a table with 5,000
waiters, and all new waits after 16 MiB of history.

**Causes.** Above about 1,000 waiters, a sample was a random subset. Separately, samples above the history's byte rate
were dropped without a trace.

**Fix.** A further scan finds the oldest request of each of the 16 resources, which doubles the cost of a sample at that
load. The byte rate stays, because 24 hours of the largest samples cannot fit in 128 MiB. An omission now leaves a gap
line, and `waits` reports the period as incomplete and exits with 1.

**Tests.** `waits_misses_long_waits.py` and `waits_drops_samples.py` in `tests/regression/operations`, and
`HistoryFilesTest.ReportsOmittedSamplesOnlyForTheirPeriod`.
