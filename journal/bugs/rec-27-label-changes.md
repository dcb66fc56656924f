# REC-27: label changes get a healthy node evicted

**Found by** an independent model's test of the core.

**Symptom.** A transaction with 200,000 persistent locks changed its label every 5 ms, and its node was evicted after 8 s.

**Cause.** The fix of REC-17 started one scan for each change, and sent its messages without flow control.

**Fix.** A transaction has at most one scan, which another change only makes repeat. The scans take turns, and each slice waits for a barrier
that follows the previous one.

**Test.** `tests/regression/recovery/label_changes_evict_node.py`.

**Cost.** A label reaches the members one round trip later if a slice is in flight, and waits for a silent member.
