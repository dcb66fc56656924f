# SQL-10: A connection kept its schema through a restore

Found by an independent model's test of SQLite. It committed a duplicate past a unique index.

**Cause.** The schema cookie had reached its earlier value with another schema.

**Fix.** The stored page 1 names the commit that last changed the cookie, in bytes that were zero and that SQLite never sees. If it names
another one after a reattachment, and has no higher cookie, the connection sees the cookie with an offset. SQLite then reloads the schema.

**Tests.** SQL-10 in `tests/regression`, `test_schema_version_is_the_stored_one_after_a_node_restart`.

**Cost.** After a restore, `schema_version` on that connection differs from the stored one.

**Failed attempt.** Comparing the commit ID of page 1 took `PRAGMA user_version` for a restore.

An independent model's test broke the next fix with a migration that wrote page 1 twice, through `ROLLBACK TO`. The second write was compared
with the first, and so kept the old schema ID. It is now compared with the committed page. That case has `--savepoint`.
