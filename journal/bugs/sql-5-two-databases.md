# SQL-5: Only the first of two shared databases committed

Found by an independent model's test of SQLite. Moved rows were in neither database.

**Cause.** An earlier file in WAL mode, even an unchanged one, disabled the refusal of two changed files.

**Fix.** The exemption is deleted.

**Tests.** SQL-5 in `tests/regression`, `scripts/check-sqlite io-faults`.

**Cost.** None.
