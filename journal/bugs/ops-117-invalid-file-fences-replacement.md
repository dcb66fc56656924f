# OPS-117: while the configuration file was invalid, a pending fence rebooted the replacement host

Found by a model-run test of the fix of [OPS-110](ops-110-wrong-host-fenced.md); 0.5.0 has it too. A live holder's EX moved.

The selector took an unusable file, or a missing entry, for an unchanged address, and read the new host's options.

**Invariant:** options are read only between two reads of the file that both give the node the incarnation's address. Otherwise the last such options are used. A node reads them all at its start, so an invalid file stops no fence of a host that it knew then.

Cost: two reads of the file for each node at a start, and the options stay in memory. A corrected password takes effect only while the file is valid and has the node.

Test: `operations/invalid_config_fences_replacement_host.py`.
