# LOCK-1: a direct grant overtook a recall, and two nodes held EX

Found by a model-run test of 0.5.0, with one link of the master slower than the others and no fault.

The master ends a recalled chain once one end of its first grant has answered, "since each later sender gets its recall before its grant". That holds only for a
grant from the master. The next chain granted the same lock directly, over another link. The lock still had the successor of the old chain, and passed
the grant to it with the old token. That successor had not seen its recall either.

**Invariant:** a lock passes a grant on only under the plan that granted it, or a later one. `DirectGrantState::has_current_successor` compares the successor's token with that of the accepted direct grant.

Proof, for any delay on each link: tokens rise within a plan and across plans. A lock gets its grant either from the master, behind every recall that the
master has sent it, or directly with a token t. A successor of an earlier plan has a token below t, whether its message arrives before or after the grant.

The tester's patch compared with the lock's stored fencing token. That is the same number for EX, but exists only for modes that write.

Cost: one comparison for each direct grant. No message changes. A node of 0.5.0 has the bug until it is upgraded.

Tests: `DirectGrantTest.GrantThatOvertakesRecallIgnoresRecalledSuccessor`, `locks/stale_successor_grants_twice.py`, and the planted bug `links/successor-of-recalled-plan`.

The [removal of direct grants](../direct-grants-removal.md) has since replaced this fix. The regression script remains.
