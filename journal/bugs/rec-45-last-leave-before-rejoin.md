# REC-45: the last member leaves before a self-fenced node can rejoin (open)

Class 1 by effect. It is what remains of [REC-41](rec-41-late-rejoin.md), and was found during that fix.

**Symptom.** One of two members fences itself, and a live client keeps it from rejoining. An operator stops the other, which waits about 11 s
and leaves. The first rejoins without persistent locks.

**Why no fix is possible** while locks are stored only in memory:

- The saved registry is outdated. Since the eviction, the other member may have granted persistent locks or ended orphans.
- A leave cannot wait forever. `SIGTERM` and a destructor must end, and the other process may be dead.
- The waiting process can receive nothing if it is paused, or has not opened its node again.

It is the documented stop of all members, but the operator may not know that the other node is out. `interlock status` shows it.

**Test.** `tests/regression/recovery/late_rejoin_loses_orphans.py --leave`, expected to fail.
