# DL-1: a provisional PW from the queue was never recalled

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** A cycle through an unpolled conversion from PR to CW was never broken, and try-locks for its resource
waited 8.5 s.

**Cause.** The master records such a conversion as a revocable PW, which gets no blocking notice until it is recalled.
Only an arriving request sent recalls, and it omitted those that a pending request had already sent. A PW that was
granted after that request had none.

**Fix.** Each revocable lock that a pending request excludes has had a recall. The master now recalls a provisional PW
at its grant if such a request exists.

**Test.** The four cases of DL-1 in `tests/regression`.

**Cost.** Two messages for each such conversion with a waiter behind it.
