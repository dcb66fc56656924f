# SQL-12: A log line was committed as a page

Found by an independent model's test of SQLite. With standard error closed, a large transaction corrupted the database.

**Cause.** The spill file got descriptor 2.

**Fix.** Before it creates a spill file or attaches to a node, the extension opens `/dev/null` as each closed standard
descriptor.

**Tests.** SQL-12 in `tests/regression`.

**Cost.** None.
