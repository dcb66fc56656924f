# WAIT-6: long-lived processes grow through faults (open)

**Found by** an independent model's review of [the audit's journal](audit.md), finding 35.

**Reproduced** once by the workload of `recovery/memory_grows_through_faults.py`. A survivor had 61, 65, 83 and 82 MiB after 0, 6, 12 and 18
restarts of the others, and did not grow without restarts.

**The cause is unknown, and no fix was attempted.** The growth came in a step, unlike a leak. In a second run, the survivor mastered
11% more locks after six restarts, which may explain a part.
