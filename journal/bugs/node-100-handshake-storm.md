# NODE-100: handshakes with ended incarnations prevented a cold start

**Found by** a model-run tester.

**Symptom.** After a crash of all processes, 24 nodes on 4 CPUs did not start again, and accepted 49,000 connections meanwhile.

**Cause.** Each member repeated a TLS handshake every 40 ms with each ended incarnation of the record, at whose address a process that had
not joined refused it. Leases lapsed under that load, so nobody evicted those incarnations.

**Fix.** If a peer that was never connected refuses the Hello, the next attempt waits for a quarter of the time since the first refusal, and at most 0.4 suspicion
timeouts. The 24 nodes then started in 9 s, with 4,000 connections.

**Cost.** A member that learns of its own join late is connected up to a quarter of that delay later.

**Test.** `tests/regression/node/cold_start_handshake_storm.py`, `TransportTest.BacksOffFromLastingRefusal`.
