# SQL-10: A connection kept its schema through a restore

Found by an independent model's test of SQLite. It committed a duplicate past a unique index.

**Cause.** The schema cookie had reached its earlier value with another schema.

**Fix.** If page 1 has another commit ID after a reattachment, and no higher cookie, the connection sees the cookie with an
offset. SQLite then reloads the schema.

**Tests.** SQL-10 in `tests/bugs/cases.txt`.

**Cost.** `schema_version` on that connection differs from the stored one.
