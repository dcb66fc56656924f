# WAIT-4 and WAIT-9: waits behind a starved member had no bound (partly fixed)

**Found by** an independent model's review of the journal, which has [a wait of 12.7 s](cluster-size.md) beside nodes that lacked CPU.
`deadlock/starved_node_exceeds_bound.py` reproduces it with a node that runs for 2 ms in every 200 ms.

**Cause.** Such a node is never silent for long, and renews its lease. So `StallMonitor` saw no failure, while each of the node's
queued requests added one pause to the wait of those behind it.

**Fix (WAIT-9).** A demoted member that still answers slowly counts as a failure.

**Tests.** `EndsWaitOnlyWhileTheMemberStaysSlow`, and that script. CI omits the script, since on a busy host the other nodes can be as slow.

**Cost.** Meanwhile a wait for a healthy holder also ends after 8.5 s, as in any lasting failure.

**Still open (WAIT-4).** A starved node that is not demoted: the script with `--no-demotion`. Without demotion no response times are
measured, and a delay that several nodes share is not told from overload. The audit's waits of 10.1 and 14.8 s were not reproduced.
