# TEST-5: Random SQL differed from stock SQLite in the order of rows

Found in a full run of `scripts/check-sqlite random-sql --mode mixed`, on seed 2.

**Cause.** The check was wrong. SQLite reads `sqlite_stat1` in a transaction of its own, and ignores its failure. An injected refusal of
that lock left only the shared connection without statistics, so it chose another plan for a query without `ORDER BY`.

**Fix.** If a query without `ORDER BY` differs only in its order, on a connection that has been refused a read lock, the cached indexes must be
equal. Both connections then reload their statistics, and the repeated query must match exactly. A run without such a difference is unchanged.

Seeds 8 to 10 showed two more gaps. A refused `CREATE TEMP TABLE` opens the temporary database, so both connections now do. After a conflict
before a transaction's first access, its later writes commit, so stock SQLite now runs them too. Seeds 13 to 18 had a reordered cursor, and an
`ALTER TABLE` that ignored a conflict in its reload of the statistics.

**Test.** That command.

**Failed attempt.** A reload after every refused read lock could hide a stale schema, and made concurrent transactions exclude commits.
