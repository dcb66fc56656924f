# SQL-104: in a disk outage, a `busy_timeout` of 5 s took 51 s

**Found by** a model-run tester.

**Symptom.** SQLite counted only its own sleeps.

**Cause.** The busy handler ran only for a queued request. One that waited for the lease was refused after 0.75 s, and
SQLite repeated it.

**Fix.** The handler also runs while the node has no lease, and such a refusal is repeated within the same wait.

**Test.** `tests/regression/sqlite/busy_timeout_in_disk_outage.py`.

**Cost.** With a short `busy_timeout`, a short outage now gives `SQLITE_BUSY`.
