# DISK-38: two EX holders on two copies, although one side could know of the other

**Found by.** A second reading of the argument of [DISK-31](disk-31-indistinguishable-copies.md), which fails for these two variants.

**Symptom and cause.**

- A kept-out node on the original found a member on the copy, and failed to start, but stored nothing. Under a supervisor, the first restart during a network fault succeeded.
- `--highest-token` skipped the query of the members that the configuration omits. So a copy was accepted for a node that a running member still counted as its peer.

**Fix.** A node that finds a renewed lease on another run stores `is_move_pending`, and then needs every other node's agreement. `restore` and `accept-image` always
ask the omitted members, and refuse if one answers with a node address of their configuration.

**Test.** `tests/regression/disk/known_copy_is_ignored.py`. `test_lease_does_not_resume_while_a_node_uses_a_copy` expected the lease as soon as the other node was silent,
and now expects it after a keep-out.

**Cost.** After such a refusal, a stopped node of the other copy must start or be kept out. A staging restore asks the omitted production nodes, for up to 3 s.

**Since then.** The stored flag is gone: a start now [awaits every node](../image-vouching.md), and a running node remembers the copy.
