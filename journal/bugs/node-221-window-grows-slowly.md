# NODE-221: a slow owner's restores delayed a takeover for seconds

**Found by** a model-run tester. The fix of [NODE-191](node-191-restores-fill-link.md) caused it, and no release has it.

**Symptom.** A node with a round trip of 0.2 s held 100,000 locks on one name, whose master crashed. Requests took 6.9 s instead of 1.3 s, also for unused names.

**Cause.** Above a round trip of 40 ms, a `ByteWindow` grew by at most a quarter in each, so it needed 22 round trips to reach 4 MiB.

**Fix.** It doubles while an answer shows at most a quarter of the permitted queueing delay, which takes 7 round trips. The same run then took 3.5 s, once, on a busy host.

**Cost.** By analysis, the last doubling can queue bytes for up to one round trip, once. Demands are still answered in order, so later names wait for those round trips too.

**Test.** `ByteWindowTest.SizeDoublesUntilLongLinkQueuesBytes`.
