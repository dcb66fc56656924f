# TEST-5: Random SQL differed from stock SQLite in the order of rows

Found in a full run of `scripts/check-sqlite random-sql --mode mixed`, on seed 2.

**Cause.** The check was wrong. SQLite reads `sqlite_stat1` in a transaction of its own, and ignores its failure. An injected refusal of
that lock left only the shared connection without statistics, so it chose another plan for a query without `ORDER BY`.

**Fix.** After a refused read lock that has not failed the statement, both connections reload their schemas. The statements, the faults and the
comparison are unchanged.

**Test.** That command.
