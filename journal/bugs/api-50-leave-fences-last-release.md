# API-50: the last release in a leave's grace period returns `fenced`

Class 2. **Found by** an intermittent failure of `LeaveTest.RunningTransactionCommits` with AddressSanitizer. 0.3.1 has it too.

**Cause.** If the acknowledgement arrived in the round in which the leave counted the locks, the clients were stopped before that round published its events.

**Fix.** The clients stop in a later round than the one that finds no lock.

**Failed attempt.** An independent model's test of the clients showed that this alone missed persistent locks and orphans, whose
acknowledgement awaits the other members after the lock has ended. The grace period now also covers pending acknowledgements.

**Test.** `tests/regression/api/leave_fences_acknowledged_end.py`, which failed in two of three runs with 0.3.1, and `leave_fences_persistent_release.py`.

**Cost.** One round of the event loop in each leave.
