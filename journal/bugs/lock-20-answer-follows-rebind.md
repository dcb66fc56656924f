# LOCK-20: the former master's answer follows the `Rebind`

**Found by** the simulator: 1 of 20,000 fresh mixed seeds, 8000207601 at 03995886. With no fault, a node stopped itself while it handed a name with its own queued range requests over to a joiner.

**Cause.** A conversion changes the positions of the range waiters that it overtakes, and the master reports those in later slices. Only the end of an operation marked a resource as changed, and such a slice is none.
So a `Queued` could follow the `Suspend`, and the resource still moved. The destination's `Rebind` takes [another link](../link-order.md), and arrived first. `MasterLink::bind_lock` then refused the `Queued`.

**Wrong guess.** The first reading blamed the answers that wait for the witness, and proposed to transfer a resource only once none is withheld. But the `Suspend` waits behind those, and the directed test shows the same failure with a remote owner.

**Invariant.** A resource moves only if its master has sent its owners nothing about it since the `Suspend`.

**Fix.** `WitnessLink::send_to_owner`, through which grants, positions, notices and recalls pass, marks the resource as changed. The round then suspends its locks again. That costs one store to a cache line that the operation has just used.

**Releases.** None: 0.5.0 reports the positions within the operation, and passes the test below.

**Test.** `HandoverTest.RebindDoesNotOvertakeDelayedPositionReport`, which the planted bug `handover/answer-keeps-resource-unchanged` fails.
