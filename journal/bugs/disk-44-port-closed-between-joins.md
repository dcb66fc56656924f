# DISK-44: a refusing node is briefly down between two joins (open)

**Found by.** An independent model's check of the test of [DISK-34](disk-34-refusing-node-is-down.md), which now avoids that moment.

**Cause.** Each incarnation opens its own port, so the port is closed while one replaces the other.

**Not built.** A listener that outlives the incarnations would still lose the queries in progress, and the transport shuts it down at each stop.
A repeated query, as `restore` has, would delay every `status` beside a stopped node.

**Test.** `tests/regression/disk/status_hides_refusing_node.py --poll` is an expected failure.
