# OPS-120: a replaced host's fence options are used for its successor (open)

This is the second case of [OPS-110](ops-110-wrong-host-fenced.md), which only the runbook covers. If the operator changes a node's address and not its options, the agent later reboots the old host, and the locks of the running new host move.

The options are the agent's own, and equal ones can be right for two hosts, as with `fence_scsi`. Left to try: store a digest of the options with the address, and refuse a join at a new address with the same digest until the operator confirms it.

Test: `operations/replaced_host_is_not_fenced.py --unchanged-options --skip-step`, expected to fail.
