# NODE-6: rejecting firewalls evict the largest group

**Found by:** an independent model's test of the core.

**Symptom:** Of eight nodes in groups of 2, 2, 1 and 3, one arbitrary node stayed.

**Cause:** Refusals of a majority counted as a crash, which holds for every node if all groups are small.

**Fix:** The decider counts only refused members from which it has had a message since its own refusal. Refused members
send extra heartbeats for that.

**Test:** `tests/regression/node/rejecting_partition_evicts_largest_group.py`,
`LargestOfSmallGroupsWinsBehindRefusingFirewalls`.

**Cost:** A few heartbeats after each refusal.

**Rejected:** Deleting the rule. Each crash then took up to 125 ms longer to detect, and tests of crash detection and
crash loops failed.
