# OPS-116: `unquiesce` of an evicted node reported success, and the node rejoined quiesced

Found by a model-run test of the fix of OPS-102; no release has it. That fix keeps the state in the node's process, so that it outlasts a rejoin. The command skipped a node that was no member, and printed "is not quiesced".

It now exits with 1 for such a node, since it cannot tell a stopped process from an evicted one.

Test: `operations/unquiesce_does_not_last.py`.
