# API-63: a query took one step for all locks of its name (fixed in part)

**Found by** a model's review of the fix of [API-47](api-47-query-replies.md).

**Symptom.** A query of a million locks took a step of 0.2 s on the owner of their delegation, and of 0.8 s on a master that owned them.

**Cause.** The master sent all parts of the query at once, and an owner described all locks of a part at once.

**Fix.** Both only list the locks in that step. The master sends the parts, and the owner describes the locks, within the `WorkBudget`. An owner's delegations are all in its first part, so no split falls between two parts.

**Cost.** A lock that ends during a long query may be left out, as it could before. The answer to a long query waits for its owner's unfinished ends with `orphan`.

**What remains.** The two lists are still made in one step each, of 20 to 30 ms for a million locks. A cursor would have to follow the splits of delegations, on the master and on owners of the previous release.
`TXN.ADOPT` still decodes and answers its at most 65,536 locks in one step of the socket.

**Tests.** `StepSizeTest.QueryVisitsHoldersInSlices` and `StepWorkTest.OwnerDescribesDelegatedLocksInSlices`.

The remainder is listed as API-167, with an expected failure in `tests/regression/node/large_shapes_demote_nodes.py`.
