# TEST-2: tests that fail now and then

Class 2, open. **Found by** runs of several test suites at once. [The simulator's seed](bug-test-2-oracle-conversion.md) is fixed.

**The fuzzers' three changes** (6099d86, 1f91d8e, 8b61ac1) were read by a model that did not write them. Each waits for, or purges, state that
the manual lets outlast a client, and no assertion changed.

**`test_trace_measures_waits_deadlocks_and_its_window`** counts one handoff of two in 22 of 160 runs, with 16 runs at once on three busy CPUs.
It is nearly always the deadlock's handoff that is missing. That request counts only if it is made within 2 s, so a stall of 1 s would explain it,
and such stalls occurred. This is unconfirmed: 32 runs on the same CPUs without other load all passed, and 32 at once starved the disk services.

No test is marked as expected to fail, because the failure needs a saturated host.
