# DISK-8: two EX holders on two copies of the image

**Found by.** An independent model's reproduction of the limits that the manual stated.

**Symptom.** Both holders had leases and confirmed writes, in five variants.

**Cause.** The check ran once, after the join, and took silence, another key or a lapsed lease for agreement.

**Fix.** A connection carries no command until the split check has admitted its run of the service (`RunGate`). So the
check precedes each join, and each lease or write on a new run. On a copied or moved image, the first node needs an
answer from every configured node, or an operator's keep-out. A node without a lease that learns of another run gives up
its admission, which covers a service that was only paused.

**Test.** Its cases in `tests/regression`, `run_gate_test.cpp`, and the tests of copies in
`tests/test_disk_images.py`. Two of those asserted the old behavior, and were replaced.

**Cost.** After a restart of the service, each node makes one TLS handshake with each other node. Leases resume 300 ms
later if a host is silent, and up to 1 s or one lease later if a node cannot reach the disk. A moved disk waits for the
operator if a host is down.

## The variants

`tests/regression/disk/unreachable_copy.py` has a case for each variant in which the two sides cannot reach each other.

| Variant | Fix |
|---|---|
| A silent or stopped node, or another key | The node on the copy waits. |
| No lease | The node on the copy waits, and the other checks again before its lease resumes. |
| A clone at another address, host name or path | It counts as moved. So do a renamed image and a container with a new host name, which have the same evidence: with a node down, the others then have no lease until it is kept out. |
| No state file, on a clone or on the original | The node waits like one on a copy, unless another node uses the run. |
| A node that agreed, and stopped before its admission | It stores `is_move_pending` before it agrees, and then waits on the original too. All nodes must agree in one attempt. |
| An unlisted node | `restore` and `accept-image` ask the recorded members that the file omits. |

[DISK-31](disk-31-indistinguishable-copies.md) has the three variants that no rule can fix.

## Choices

- Only a request for the same run is agreement. The first fix also took a refused connection, or a node that had reached no service.
  A firewall can fake the former, and either node could later start on the original
  (`test_node_on_a_copy_waits_until_a_stopped_node_has_moved_too`).
- The first fix did not wait on a newly formatted image, so a node without a state file could start on a second, empty service. Now an
  installation needs every configured node. A local cluster still starts node by node: `bind` proves that a node with a loopback address
  is stopped, and its state file that it has used no image (`test_node_without_state_waits_on_a_second_empty_service`).
- A node without a state file is no survivor, so it may wait. That costs an `evict --keep-out` for each dead host if a replacement host starts
  alone. For a node with a loopback address, it presents that node's state file to the service instead, as an observer of the data. On a
  control connection, a stale file invalidated the image (`test_state_file_of_a_stopped_node_invalidates_no_image`).
- A restore that replaces the served file in place leaves no second copy, so it waits for nobody.

## Mistakes that a review found

- The wait after a restart of the service equalled the suspicion timeout, and evicted a node whose file listed more nodes than
  the others'. The waits now scale with that timeout, and end once another node is admitted.
- A node waited for a member's former address. Members of an accepted image are no longer awaited.
- A node without a state file recognized a new copy by its departures, and then by the skipped epochs. Neither showed a clone or a copy in use.
- Agreement lasted although the node had stopped, and had recorded nothing. An independent model's test of the operator's tools found that.
- Two nodes that started together on two copies could keep revoking each other's admissions, or both become members. A node now
  gives the other one time to obtain its lease before it claims a run, and the lower ID claims first. This cause of one failure of
  `test_nodes_that_start_at_once_on_two_copies_do_not_both_serve` was found by reading the code.
