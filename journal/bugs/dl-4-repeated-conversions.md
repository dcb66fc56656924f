# DL-4: repeated conversions postponed detection

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** A cycle was not broken while one of its held locks was converted from CR to CR every millisecond.

**Cause.** A confirmation required an unchanged version, and each conversion raises the version.

**Fix.** A cycle needs only that the blocking mode was held throughout. `WaitIndex` records, for each blocking lock and
mode, the version since which the lock has covered that mode. A confirmation returns the strongest mode held since the
report, and the resolver reduces the lock to it. That also covers alternating modes, and conversions that are queued and
cancelled in turn.

**Test.** `tests/regression/deadlock/conversions_starve_detection.py` and the three `ConfirmsHoldDuring` tests.

**Cost.** About 100 bytes and a map insertion for each blocking lock.
