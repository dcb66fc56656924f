# CLIENT-15: EX outlived TXN.END

Found by an independent model's test of the socket. `LOCK.ATLEAST` converted an attached `NOTXN` lock, which the end of the
transaction only detached.

**Cause and fix.** Those of API-9: hold at least now ignores attached locks, and takes its own.

**Test.** `tests/regression/clients/hold_at_least_takes_attached_lock.py`.

**Cost.** A hold that conflicts with an attached lock ends with `deadlock`. The changelog has the upgrade step.
