# CLIENT-29: Python kept the old mode after a persistent down-conversion

Class 1. An independent model's test of the clients found it in 0.3.0.

**Effect.** While the master was paused, `convert(PR, persistent=True, timeout=0.2)` raised `UnacknowledgedError`. `lock.mode` stayed EX, and
another node got PR.

**Cause.** The client treated a conversion with `persistent` as one that can fail and keep the mode. The node refuses such a
down-conversion at once, or else lowers the mode.

**Fix.** Invariant: an accepted conversion to a lower mode has taken effect, whatever its options and its outcome. The special case is
deleted. If the client's own node does not answer, the call raises `UnacknowledgedError`, since `LockTimeoutError` implies the old mode.

**Test.** `tests/regression/clients/python_mode_after_unacknowledged.py`, with `--own-node` for the second case. **Cost.** None.

**Rejected.** Lowering the mode on the `failed UNACKNOWLEDGED` push adds a second special case to correct the first.
