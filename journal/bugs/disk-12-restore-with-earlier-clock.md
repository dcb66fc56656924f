# DISK-12: nodes refused a restore on a host whose clock was behind

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** Every node exited, also after `accept-image`.

**Cause.** Run IDs order images, and the new one came from the clock and the lost state file.

**Fix.** It also exceeds every run ID that the nodes report or have stored on the host.

**Test.** Its cases in `tests/regression`.
