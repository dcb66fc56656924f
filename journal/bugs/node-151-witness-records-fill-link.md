# NODE-151: the records for a new witness filled the link, and got a healthy node demoted or evicted

**Found by** a model-run tester, and while fixing [NODE-150](node-150-rounds-fill-narrow-link.md). 0.5.0 has it.

**Symptom.** Node 0 of 3 held 3 million EX locks with long names, on links of 200 Mbit/s. After node 2 crashed, over 256 MiB were unacknowledged, and node 1 was evicted. At 20 Mbit/s, 30,000 locks sufficed for a demotion in a drain.

**Cause.** When shards get a new witness, their master sends a record for each of its own locks. It did so at the speed of the engine, with no acknowledgement.

**Fix.** A `ByteWindow` for each witness. After each quarter of it, the master sends an empty record that asks for an acknowledgement, which every version answers. A full window pauses the scan.

**Cost.** The records take at least a round trip per window, and a silent witness pauses those for the others until its demotion. Until they are complete, a second failure freezes their shards. Each such empty record delays the master's answers to itself by up to a round trip.

**Test.** `SlowLinkHandoverTest.WitnessRecordsDoNotFillNarrowLink`: the longest delay on a link was 220 ms, and must now be below 40.
In the tester's case of 2 million names at 100 Mbit/s, unrelated requests had waited 3 to 9 s, and now at most 0.02 s (one run).
