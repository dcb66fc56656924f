# REC-33: a handler's death on the only member ends every persistent lock

**Found by** an independent model's test of the core.

**Symptom.** The last member fenced itself after its handler died in a repair. After the rejoin, an unrelated orphan was gone.

**Cause.** The fix of REC-3 turns the death of one process into a node's failure, and persistent locks need one surviving member.

**Fix.** A node that fences itself hands its registry to its next incarnation in the same process. That one uses it if it is the only member
and its join is the only new epoch, since no barrier can then have passed without it.
[REC-37](rec-37-joiner-after-self-fence.md) later removed those two conditions.

**Rejected.** Postponing the fence until another member has the registry would block the repair forever on a single node.

**Test.** `tests/regression/recovery/handler_death_loses_all_orphans.py`.

**Cost.** The process keeps that memory until the node rejoins.
