# WAIT-4: waits behind starved members that are not demoted

**Found by** an independent model's review of the journal, which has [a wait of 12.7 s](../cluster-size.md) beside nodes that lacked CPU.

**Cause.** As for [WAIT-9](wait-9-slow-demoted-member.md), but no member is demoted if demotion is off, or if several share the delay.

**Fix.** A starved node knows that itself. A check of `StallMonitor` that runs 100 ms late counts as a failure of its node.

**Tests.** `waits/starved_node_exceeds_bound.py --no-demotion`, `EndsWaitOnlyWhileUndemotedMembersStayStarved`.

**Cost.** Once such delays have recurred for 7.5 s, less than 2 s apart, a wait for a healthy holder also ends after 8.5 s.
They also count toward a failure that follows, so the requests that its rebuild blocks can get `retryable` sooner.

[WAIT-10](wait-10-short-delays.md) is what remains.
