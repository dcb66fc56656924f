# RANGE-4: the takeover of many ranges evicted the witness

**Found by** a model-run tester.

**Symptom.** A pause of 0.4 s of a master with 30,000 ranges of its own, and 4,000 requests for other keys, evicted its healthy successor.

**Cause.** `WitnessRecordSet::get_bound` visited every record of the name for each decision.

**Fix.** The records of a name form groups by the bound that they imply. A group counts its plain locks, and has an interval tree of its
ranges. A name with one record has no group. Building the index only at a takeover would put an O(n log n) step where it hurts most.

**Cost.** From the second record of a name on, a witness maintains a count or a tree, with about 60 bytes for each range.

**Test.** `tests/regression/ranges/range_takeover_evicts_witness.py`, `WitnessRecordSetTest`.
