# NODE-107: the drain of the master of a long queue evicted healthy nodes

**Found by** a model-run tester.

**Symptom.** With 2 million holders and 2 million waiters on one name, `drain` evicted up to three of four nodes.

**Cause.** A handover suspends, transfers and installs a resource in one step each. The takeover after the resulting demotion restored,
granted and reported all locks of the name in one step too.

**Fix.** A round of a handover ends at 65,536 locks, and a resource with that many stays with its master. A retiring node then leaves it to
the takeover, which now restores, grants and reports in slices. A limit on the locks of a name was rejected, since it would refuse programs
that work today. Slicing the transfer needs a resource that two masters have in part.

**Cost.** On a drain or leave, requests for such a name wait for its takeover. After a join it stays where it is, until it is smaller. Two
steps remain linear: the new master sorts the restored queue at once, and a retiring node still hands over a resource of any size if it has
a valid value block, which a takeover could lose.

**Test.** `tests/regression/node/drain_of_long_queue_evicts_nodes.py`, `RequestStepSizeTest.LeaveMovesLongQueueInSlices`,
`StepSizeTest.HandoverMovesLocksInSlices`. `HandoverTest.DrainMovesOversizedResourceWithValueInSlices` expects the remainder.
