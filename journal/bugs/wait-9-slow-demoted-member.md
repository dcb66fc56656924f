# WAIT-9: waits behind a slow demoted member had no bound

**Found by** an independent model's review of the journal, which has [a wait of 12.7 s](../cluster-size.md) beside nodes that lacked CPU.
`waits/starved_node_exceeds_bound.py` reproduces it with a node that runs for 2 ms in every 200 ms.

**Cause.** Such a node is never silent for long, and renews its lease. So `StallMonitor` saw no failure, while each of the node's
queued requests added one pause to the wait of those behind it.

**Fix.** A demoted member that still answers slowly counts as a failure.

**Tests.** `EndsWaitOnlyWhileTheMemberStaysSlow`, and that script. CI omits the script, since on a busy host the other nodes can be as slow.

**Cost.** Meanwhile a wait for a healthy holder also ends after 8.5 s, as in any lasting failure.

[WAIT-4](wait-4-starved-member.md) is about a member that is not demoted.
