# CLIENT-3: A retried conversion succeeded on a grant that was being reverted

Found by an independent model's test of the socket and the Python clients. A conversion timed out, was granted, and was
retried behind its revert. The retry returned success at its timeout.

**Cause.** It compared its mode with the EX that was about to be reverted, and counted as a down-conversion.

**Fix.** A conversion is classified once, at its call, against the delivered mode. See [the
invariant](client-2-cancelled-hold.md).

**Tests.** `clients/retried_conversion_false_success.py`, and `test_two_down_conversions_in_a_pause_both_take_effect` for a
second down-conversion that the node refused after its local success. Scripts are in `tests/regression`.

**Cost.** None.
