# NODE-36: a node that joins after a disk outage evicts the members

Class 1. **Found by** an independent model's test of the core, in 5 of 5 runs with default timing.

**Symptom.** A node started during an outage of all disk paths, and its path returned 5 s before the others. It evicted every member
after 1 s. If their links or the disk service had failed too, all persistent locks ended.

**Cause.** Only a node's own lapse as a member, or messages from two lapsed members, showed a shared outage. A joiner has neither.

**Fix.** A joiner cannot know what preceded it, so it assumes a shared outage for each member that it has not seen renewing.
Until it has the persistent locks, it evicts such a member within 7 s only for a crash, even if that one is silent.
Older members that have the disk still decide by their own evidence.

**Rejected.** Counting only an outage that the joiner saw misses a node that starts just after its path has returned.

**Tests.** `JoinerToleratesOutageThatPrecededIt`, `JoinerToleratesSilentOnlyMember`, and `JoinerEvictsSilentOnlyMemberAfterOutageTimeout` for the bound.

**Cost.** If no member runs, and one of their hosts is unreachable or paused, a new node grants after 7 s instead of 1 s.
