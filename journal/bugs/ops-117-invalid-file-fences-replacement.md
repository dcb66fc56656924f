# OPS-117: while the configuration file was invalid, a pending fence rebooted the replacement host

Found by a model-run test of the fix of [OPS-110](ops-110-wrong-host-fenced.md); 0.5.0 has it too. A live holder's EX moved.

The selector took an unusable file, or a missing entry, for an unchanged address, and read the new host's options.

**Invariant:** options are read only between two reads of the file that both give the node the incarnation's address. Otherwise those of an earlier attempt are used, or the current ones if they have not changed since the node's join.

The first fix used the options of the start themselves. A second model-run test moved a node to another host under its old address, and those options rebooted the former host. Now they are only compared.
It also found that a node which rejoins beside an invalid file had nothing to compare with: [OPS-121](ops-121-rejoin-beside-invalid-file.md).

Cost: two reads of the file for each node at a start, and the options stay in memory. A corrected password takes effect only while the file is valid and has the node.

Tests: `operations/invalid_config_fences_replacement_host.py` and `operations/cached_options_fence_former_host.py`.
