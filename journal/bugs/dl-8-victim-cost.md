# DL-8: the victim cost of a part was ignored

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** A transaction with cost 1000 lost against one with cost 5 or 1.

**Cause.** The resolver merged one part for each node. The [shortcuts for conversions](dl-3-second-victim.md) saw
only the converting part. A transaction with only fast locks never sent its cost to the engine.

**Fix.** Reports identify the part, and the resolver merges each part that waits or has blocked. The shortcuts are
deleted. A transaction with a cost is announced at its start.

**Test.** The two cases of DL-8 in `tests/regression`, and `RespectsVictimCostOfPartOnTheSameNode`.

**Cost.** Four bytes for each reported lock, and one operation for each transaction that begins with a cost.
