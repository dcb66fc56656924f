# PREP-162: a growing lock log stopped for two checkpoints

**Found by** a model-run tester, as a lead: prepares of 0.8 to 2.4 s while the log filled, and one `retryable` with the cause `recovery`.

**Symptom.** One prepare of 50,000 locks with 240-byte names followed another. At 560 MiB, one took 6 s, and so did a single persistent lock of another node.

**Cause.** The checkpoint of 465 MiB took 5 s, with two small writes in flight. The batches filled the ring first, so it was abandoned, and every record waited for a blocking one.
A request that awaits the keeper for 7.5 s is reported as a stall, whose cause is `recovery`; that refusal itself was not reproduced. Space could not be reserved during a checkpoint either, which only the unit test showed.

**Fix.** Batches use the ring's free space in proportion to the checkpoint's progress. Space is reserved beyond what the checkpoint has written.

| Four CPUs of a busy host, one run each | Longest prepare, s | Longest lock of another node, s |
|---|--:|--:|
| Before | 6.0 | 5.9 |
| Batches in proportion | 3.4 | 2.7 |
| And 16 writes in flight while they wait (chosen) | 1.0 | 1.4 |

**Cost.** Appends that outrun a checkpoint are slowed throughout it.

**Test.** `GrowingLogTest`.
