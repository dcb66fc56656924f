# DL-3: both of two conversions were victims

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** Beside an overlapping cycle, a deadlock of two conversions lost both, in up to 100 of 100 trials.

**Cause.** Two shortcuts chose a victim from a part of the graph: an exchange between the two converters' nodes, and
rounds that saw only conversions. Both cancelled the later conversion. A complete round then cancelled the first, which
alone would have broken both cycles.

**Fix.** Both shortcuts are deleted. The master's alert now requests an ordinary round at once.

**Test.** `tests/regression/deadlock/second_victim.py` and `CancelsOnlyFirstConversionIfAnOverlappingCycleContainsIt`.

**Cost.** A conversion deadlock takes three round trips instead of one, and waits for a running round and the pause
after it. Two simulated tests with 20,000 other waits allowed 5 and 10 ms, and now allow 400 and 50 ms. The effect on
the throughput of workloads with frequent conversion deadlocks was not measured.

**Rejected.** Declining the shortcut if the first converter's transaction has another blocking lock: that lock can be on
another node, and a cycle can also close through a waiter behind the conversion.

**Regression.** A conversion deadlock now needs the resolver, so DL-7 and DL-9 apply to it as to any other. An
independent model's review measured 2.14 s with a round trip of 0.85 s to the resolver, and `retryable` after 8.7 s with
two of three nodes paused (`tests/regression/deadlock/conversion_deadlock_waits_for_resolver.py`). The fix stays, since the
second victim needed no fault.
