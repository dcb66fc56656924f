# NODE-15: of two nodes, one that drops large packets gets the other evicted

**Found by** the analysis in [membership.md](../membership.md#a-host-that-drops-large-packets).

**Symptom.** Node 0 dropped packets above 1,400 bytes. Its link to node 1 stalled, it won the tie, and it evicted node 1.

**Cause.** Probes need a third member to show which end of a link is at fault. Heartbeats and a small record fit in small packets.

**Fix.** The disk is the third party. Of two members, the winner of the tie exchanges 16 KiB with the disk before its swap.
If it has not evicted the other member after four suspicion timeouts in which it ran, that one evicts it, without the check.
A fault of only the link between the two is still a tie, and neither host is then healthier.

**Failed attempt.** With only the check, nobody was evicted, since the loser of a tie never proposed.

**Test.** `test_host_that_drops_large_packets_does_not_displace_its_only_peer`.

**Cost.** A partition of two members takes one more round trip to the disk, or 3 s more if the check fails.
