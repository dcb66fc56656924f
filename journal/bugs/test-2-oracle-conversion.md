# TEST-2: simulator seed 763158 reports a lasting deadlock

**Found by** a model's run of simulator seeds. It fails at 0102b31.

**Symptom.** The oracle reported that lock 54, a request for PR, had been on a cycle for 2 s.

**Cause.** The oracle was wrong. Lock 54 was submitted at 0.472 s and queued behind the CW of lock 46. At 0.485 s,
lock 46 requested a conversion to PR, which is served first, so lock 54 no longer waited for that transaction's end.
The check at 2.475 s ignored every request after 0.475 s, and so kept the edge.

**First fix, replaced.** A special case dropped that edge from the graph of old requests.

**Fix.** The check searches the present wait-for graph, the one that also judges victims, for a cycle whose edges are all 2 s old.
An edge is old if old requests and modes cause it, or if it has been part of a deadlock for that long. The second condition is new:
a conversion or replacement of the blocking lock used to restart the 2 s.

**Tests.** `CycleAgeHistoryTest` has the seed's history, and three that the check rejects. The seed has another schedule today.

**Cost.** None.
