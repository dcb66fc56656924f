# NODE-190: the copies of retained locks filled a link

**Found by** a model-run tester of the core, by reading, beside NODE-151. 0.5.0 has it.

**Symptom.** A node with 1.5 million EX locks on names of 255 bytes crashed, and its recovery was pending. On links of 100 Mbit/s, requests for unrelated names waited over 1 s and got `retryable`.

**Cause.** `RetainedLockReplicator` sent a record for each retained lock at the speed of the engine, and requests queued behind them.

**Fix.** A `BarrierWindow` bounds those bytes. The records have no answer, so barriers confirm them, which needs no new message. The same run then had no error, and its longest wait was 80 ms.

**Cost.** A silent serving member now delays the later records too, and not only their confirmation. A demoted one does not ([NODE-226](node-226-demoted-member-paces-copies.md)).

**Test.** `SlowLinkHandoverTest.RetainedLocksDoNotFillNarrowLink`.
