# OPS-121: a node that has rejoined beside an invalid configuration file runs no fence agent (open)

Found by a model-run test of the fix of [OPS-117](ops-117-invalid-file-fences-replacement.md), which caused it. Each incarnation has its own `AgentSelector`, and needs a valid file to learn that the options are those of an address.
The fence stays pending, and its warning names the cause, until the file is repaired. The fix stays, since OPS-117 moved a live holder's lock.

Left to try: keep the compared options in the process, across its incarnations.

Test: `operations/rejoin_with_invalid_config_cannot_fence.py`, expected to fail.
