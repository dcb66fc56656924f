# DISK-34: a node that refused the image did not answer

**Found by.** An independent model's test of the fix of NODE-16.

**Symptom.** `status` showed the running node as down. `accept-image` within 1 s of the service's stop did not get its record either, and ended a keep-out.

**Cause.** The node slept for 1 s between two attempts to join, with its port closed.

**Fix.** The next incarnation opens at once, and delays only its join. It reports the refusal meanwhile. The port is still closed for some milliseconds
between two incarnations, and for 0.1 s after other failed joins, so `restore` and `accept-image` repeat a failed query after 0.3 s.

**Test.** `tests/regression/disk/status_hides_refusing_node.py`, and `tests/regression/disk/refusal_forgets_keep_out.py` with `--at-once`.

**Cost.** Those two commands take 0.3 s longer beside a stopped node.
