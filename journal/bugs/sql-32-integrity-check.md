# SQL-32: An integrity check reported damage in an intact database

Found by an independent model's test of the clients. The database was attached with `concurrent=1`, and another writer had appended pages.

**Cause.** A pragma without a schema reaches only `main`, so the attached file did not exclude commits. SQLite returns a failed read in
the check as a row. A node failure during the check had the same effect.

**Fix.** A shared `main` passes the pragma on, and every file recognizes a running check when it locks or reads. Any failed read in a
check, except that of a damaged page, interrupts the statement.

**Tests.** `test_integrity_check_reports_no_conflict_as_damage`, `test_integrity_check_reports_no_node_failure_as_damage`.

**Cost.** Such a check can end with `SQLITE_INTERRUPT`. A check of `main` also locks the transaction's other shared databases.

**Second round.** An independent model's test got the report from a failed lock for a cache spill. Every failed call now interrupts the check
(`test_integrity_check_reports_no_failed_cache_spill_as_damage`).
