# TEST-5: Random SQL differed from stock SQLite in the order of rows

Found in a full run of `scripts/check-sqlite random-sql --mode mixed`, on seed 2.

**Cause.** The check was wrong. SQLite reads `sqlite_stat1` in a transaction of its own, and ignores its failure. An injected refusal of
that lock left only the shared connection without statistics, so it chose another plan for a query without `ORDER BY`.

**Fix.** `StatisticsLoads` sees a refusal inside that load, and ends stock SQLite's load after the same row. Both connections then have the same plans, and
every result must match exactly.

Seeds 8 to 10 showed two more gaps. A refused `CREATE TEMP TABLE` opens the temporary database, so both connections now do. After a conflict
before a transaction's first access, its later writes commit, so stock SQLite now runs them too. Their results must match.
`ALTER TABLE` ignores a conflict in its reload of the statistics. Its result must match too, and the next read is then checked like any refused statement.

**Test.** That command.

**Failed attempts.** A reload after every refused read lock could hide a stale schema, and made concurrent transactions exclude commits.
Accepting a reordered result after any refused read lock, with a reload and a repetition, was an exception in the checker.
