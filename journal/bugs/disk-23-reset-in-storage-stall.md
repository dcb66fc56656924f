# DISK-23: a TCP reset during a storage stall evicted a node

**Found by.** An independent model's test of the disk service and the operator's tools.

**Symptom.** The node lost its locks, although its path worked.

**Cause.** The new handshake waited for the stalled write of the old connection, and its timeout counted as a failed
path.

**Fix.** The handshake only supersedes the old connection. Each read or write waits for the drain, while probes are
answered.

**Test.** Its cases in `tests/regression`, and `access_gate_test.cpp`, where two tests now expect the wait in the
operation.
