# NODE-163: the answer to one query got a healthy node evicted

**Found by** a model-run tester. 0.5.0 has it too.

**Symptom.** A node held 1.3 million locks on one name of 255 bytes, and links carried 200 Mbit/s. After a query of that name, its stream to the origin exceeded 256 MiB, and the origin was evicted.

**Cause.** Nothing limited the bytes of an answer in flight, and each lock repeated the name. The first window counted locks, and kept a minimum rate that a narrow link cannot carry.

**Fix.** The master's parts and the owners' answers share a `BarrierWindow` for each receiver ([API-220](api-220-slow-member-paces-query.md)). They stop 10 s after their start, when the origin has given up. From protocol version 9, the origin adds the name.

**Cost.** A query of over 256 locks of one owner can take further round trips to its receivers, while the window doubles from 32 KiB.

**Test.** `StepWorkTest.AnswerToQueryDoesNotFillNarrowLink`.
