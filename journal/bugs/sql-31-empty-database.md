# SQL-31: A local commit was refused beside an empty shared database

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's review of the fix of SQL-29. After `BEGIN IMMEDIATE`, only a local file with `journal_mode=OFF` changed.

**Cause.** `BEGIN IMMEDIATE` gives an empty file its page 1. Until its phase one, that looks like any other change.

**Fix.** The guard keeps the writes of an earlier local file's commit in memory. The shared file's phase one performs or refuses them.
An empty database's page 1 is stored last, and its failure does not fail a commit of other files.

**Test.** `test_file_without_a_journal_commits_beside_an_empty_database`.

**Cost.** A second copy of the local file's changed pages, and an `fsync` whatever `synchronous` says.
