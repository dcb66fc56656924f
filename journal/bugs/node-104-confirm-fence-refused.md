# NODE-104: with fence agents, a crashed cluster did not start on new addresses

Found by a model-run test of 0.5.0.

**Cause.** With no member left to evict it, the previous incarnation stayed a member. So its fence was not pending, and `confirm-fence` accepts only a pending one.

**Fix.** A joiner that cannot replace that fence, and sees no running member, evicts its previous incarnation once that heartbeat has stopped. `status` then names the fence and the command.
The command does not evict by itself, since a mistyped ID would then move the locks of a running host.

**Cost.** One more swap of the record in that case.

**Tests.** `node/confirm_fence_refused_for_replaced_hosts.py` and `StartsOnNewHostAfterCrashOfAllNodesAndConfirmation`.
