# CLIENT-32: the manual's retry loop repeated a committed transaction

Class 2. An independent model's test of the clients found it.

**Effect.** After a network outage of 10 s that began just after `write_disk`, the exit of the `with` block raised `TryAgainError`.
`book_seat` ran again, and denied its own booking.

**Cause.** `TRYAGAIN` answers a release that is done but not acknowledged. Python passed it on, and kept its records of the locks.

**Fix.** No release raises an error that asks for a repetition. `release` and `end` raise `UnacknowledgedError`, and the exit of a block
returns. The same reply to the revert of an adoption no longer prevents the `TXN.END` behind it.

**Test.** `tests/regression/clients/manual_example_repeats_committed_booking.py`.

**Cost.** After such an exit, a try-lock on another node can still conflict.
