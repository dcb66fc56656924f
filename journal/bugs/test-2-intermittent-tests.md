# TEST-2: tests that fail now and then

Class 2, open. **Found by** runs of several test suites at once. [The simulator's seed](test-2-oracle-conversion.md) is fixed.

**The fuzzers' three changes** (6099d86, 1f91d8e, 8b61ac1) were read by a model that did not write them. Each waits for, or purges, state that
the manual lets outlast a client, and no assertion changed.

**`test_trace_measures_waits_deadlocks_and_its_window`** counts one handoff of two in 22 of 160 runs, with 16 runs at once on three busy CPUs.
It is nearly always the deadlock's handoff that is missing. That request counts only if it is made within 2 s, so a stall of 1 s would explain it,
and such stalls occurred. This is unconfirmed: 32 runs on the same CPUs without other load all passed, and 32 at once starved the disk services.

That guess was probably wrong. Both requests of the cycle were made at the same instant, and the checker counts a handoff only if its waiter recorded `queued`
before the release. A survivor that is descheduled for the few milliseconds of a detection records it too late. The younger transaction now closes the
cycle 200 ms later, with the same assertions. With 16 runs at once on four CPUs, 21 of 280 runs failed before, and none of 280 after.

## Failures with 30 to 58% CPU steal

Two were bugs of `bench`: [OPS-28](ops-28-partial-usage-samples.md) and [OPS-29](ops-29-leave-drops-arrivals.md). Two tests were wrong:

- **`test_top_reports_rates_latency_and_the_hottest_resources`** ranked two names from one second of load, although one in 512 fast grants is sampled.
  It now pipelines more commands, and lengthens the interval until the nodes' exact counters show enough requests. Its assertions are the same.
- **`test_excess_requests_are_refused_in_bounded_memory_and_nobody_is_evicted`** ("lost its queue") throttles a master until 1.25 million requests are refused,
  which took 10 to 25 s on such a host. Its queued requests then get `retryable` at an age of 8.5 s, as the guarantees say. The test now watches them in each
  cycle, and accepts only that outcome, and only from that age. The holder and the order of the others are checked as before.

`waits_misses_long_waits.py` once found its report truncated at 20 rows. Rows are per resource and holder, so one sample without holders would make 22.
It now requests 100.

**What remains.** The tests of `bench` inject faults at fixed times, with the default timing.

- A gap of one lease period between two reads of the heartbeats restarts the observation. So recurring stalls can prevent the eviction that
  `test_failed_node_is_recovered_and_rejoins` expects within 3.5 s. That CI run kept no log, so this cause is inferred. Keeping the ages across a gap would count a disk's stalls
  against healthy nodes. `tests/regression/node/recurring_stalls_postpone_eviction.py` is an expected failure.
- A worker whose completion queue is behind for 500 ms gets `retryable` (`queue_overload`), which `test_workload_keeps_every_promise` forbids.
  With 40% of four CPUs taken away, `deadlocks` had 727 and 816 of them.
- `test_request_beyond_the_dependency_limit_is_refused` fails if its queued requests reach 8.5 s while the node runs late, as under ThreadSanitizer, which skips it.
  With 45% steal it took 12 and 19 s. It now adds the same dependencies in one pipeline, and took 5 to 14 s in ten runs.
