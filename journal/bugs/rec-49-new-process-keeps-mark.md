# REC-49: a new process keeps its node's restart mark

Class 2, never released. **Found by** an independent model's test of the fix of [REC-41](rec-41-late-rejoin.md), which caused it.

**Symptom.** With fence agents, the self-fenced last member was restarted, but an old client or a new address kept it out. No other node joined either.

**Cause.** The new process, which has no locks, cleared the mark only if another node had one too.

**Fix.** It always clears the mark first.

**Test.** `tests/regression/recovery/late_rejoin_loses_orphans.py --restart`.
