# DISK-8: two EX holders on two copies of the image

**Found by.** An independent model's reproduction of the limits that the manual stated.

**Symptom.** Both holders had leases and confirmed writes, in five variants.

**Cause.** The check ran once, after the join, and took silence, another key or a lapsed lease for agreement.

**Fix.** A connection carries no command until the split check has admitted its run of the service (`RunGate`). So the
check precedes each join, and each lease or write on a new run. On a copied or moved image, the first node needs an
answer from every configured node, or an operator's keep-out. A node without a lease that learns of another run gives up
its admission, which covers a service that was only paused.

**Test.** Its cases in `tests/bugs/cases.txt`, `run_gate_test.cpp`, and the tests of copies in
`tests/test_disk_images.py`. Two of those asserted the old behavior, and were replaced.

**Cost.** After a restart of the service, each node makes one TLS handshake with each other node. Leases resume 300 ms
later if a host is silent, and up to 1 s or one lease later if a node cannot reach the disk. A moved disk waits for the
operator if a host is down.

## The variants

| Variant | Now | What remains |
|---|---|---|
| A silent or stopped node | The node on the copy waits. | A node that an operator kept out of the copy, and that starts on the original while the copy's nodes are silent. |
| Another key | The same. | The same. |
| No lease | The node on the copy waits, and the other checks again before its lease resumes. | Nothing while the nodes reach each other. |
| A clone | The node that reaches it gets no lease. | A clone at the same address, or reached by a node without a state file, while the original's nodes are silent. |
| An unlisted node | `restore` and `accept-image` ask the recorded members that the file omits. | `--highest-token`, which makes a staging cluster, and a node that no available record lists. |

In the first four remainders, the node sees an image that continues its own history, and silence from the others. The sole
survivor of a crash sees exactly that, and must continue. No rule can separate the two without a majority. In the last, no
process has the other cluster's addresses. `test_node_on_the_original_notices_a_copy_whose_nodes_are_silent` shows the
first remainder as an expected failure.

## Choices

- Only a request for the same run is agreement. The first fix also took a refused connection, or a node that had reached no service.
  A firewall can fake the former, and either node could later start on the original. Now each node records the copy in its state
  file, after which the original refuses it (`test_node_on_a_copy_waits_until_a_stopped_node_has_moved_too`).
- The first fix did not wait on a newly formatted image, so a node without a state file could start on a second, empty service. Now an
  installation needs every configured node. A local cluster still starts node by node: `bind` proves that a node with a loopback address
  is stopped, and its state file that it has used no image (`test_node_without_state_waits_on_a_second_empty_service`).
- A node without a state file does not wait on a clone at another address, since the service does not tell it whether a node has joined
  since the address changed. This remainder is not forced, and no fix was tried.
- A restore that replaces the served file in place leaves no second copy, so it waits for nobody.

## Mistakes that a review found

- The wait after a restart of the service equalled the suspicion timeout, and evicted a node whose file listed more nodes than
  the others'. The waits now scale with that timeout, and end once another node is admitted.
- A node waited for a member's former address. Members of an accepted image are no longer awaited.
- A node without a state file recognized a new copy by its departures, which an orderly stop does not leave. It now looks for
  the skipped epochs. The service tells it whether the image was ever copied or moved, so a restore in place causes no wait. After
  an earlier move, or 64 runs, the history cannot prove that, and the node still waits.
- Two nodes that started together on two copies could keep revoking each other's admissions, or both become members. A node now
  gives the other one time to obtain its lease before it claims a run, and the lower ID claims first. This cause of one failure of
  `test_nodes_that_start_at_once_on_two_copies_do_not_both_serve` was found by reading the code.
