# OPS-121: a node that had rejoined beside an invalid configuration file ran no fence agent

Found by a model-run test of the fix of [OPS-117](ops-117-invalid-file-fences-replacement.md), which caused it. The fence stayed pending until the file was repaired.

**Cause.** Each incarnation had its own `AgentSelector`, and needed a valid file to learn that the options are those of an address.

**Fix.** The process keeps the options that it has last read beside a valid file, for each options file and address. They are still only compared, and never given to an agent. So OPS-117's invariant holds across incarnations.

**Side effects.** Options that were edited since then still need a valid file. Nothing is stored or sent, so a mixed cluster and a rollback are unaffected.

**Tests.** `operations/rejoin_with_invalid_config_cannot_fence.py`, and those of OPS-110 and OPS-117.
