# TEST-2: simulator seed 763158 reports a lasting deadlock

**Found by** a model's run of simulator seeds. It fails at 0102b31.

**Symptom.** The oracle reported that lock 54, a request for PR, had been on a cycle for 2 s.

**Cause.** The oracle was wrong. Lock 54 was submitted at 0.472 s and queued behind the CW of lock 46. At 0.485 s,
lock 46 requested a conversion to PR, which is served first, so lock 54 no longer waited for that transaction's end.
The check at 2.475 s ignored every request after 0.475 s, and so kept the edge.

**Fix.** A newer conversion to a compatible mode removes that edge. One to a conflicting mode still keeps it.

**Test.** `NewerConversionEndsCycleOnlyIfItsModeIsCompatible`. The seed has another schedule today.

**Cost.** None.
