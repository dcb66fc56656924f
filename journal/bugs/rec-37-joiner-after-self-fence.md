# REC-37: a joiner after the only member's self-fence ends every persistent lock

**Found by** a model's review of the fix of [REC-33](rec-33-self-fence-of-only-member.md).

**Symptom.** The only member fenced itself after its handler died. Another node joined first, and granted the name of an EX orphan.

**Cause.** The saved registry was valid only if the rejoin was the only new epoch and no peer existed. So the locks were also lost
beside a joiner that had not received them yet, beside a failed member that was not yet evicted, and when two members fenced themselves.

**Fix.** The invariant is that a self-fence never ends the last copy of the registry:

1. The node holds the dead process's locks until the record marks it as restarting and every member has the registry.
2. A node without a valid saved registry does not join beside a marked entry.
3. A saved registry is valid if its incarnation was a member until the rejoin. It is restored if all older members depart before they send entries.

**Limit.** The wait ends after 10 s, because the process may have died. That is a failure of all members.

With a fence agent, a client process that outlives the wait keeps the node from rejoining, with the same result.

**Review.** A model's test showed that the other member of two could evict the marked one and then leave. The last member now waits for that rejoin too.
Another began the leave while that eviction was in flight, so the wait now starts with the mark (`LeaveDoesNotRelyOnRestartingMember`).

**Rejected.** A mark in the heartbeat slot is not ordered with a joiner's swap of the record.

**Tests.** `tests/regression/recovery/handler_death_loses_all_orphans.py --joiner`, and `SelfFenceTest` for the other cases.

**Cost.** One optional byte per member in the record. With persistent locks, the fence follows one swap later.
