# SQL-39: A node restart changed schema_version with small pages

Found by an independent model's test of [SQL-10](sql-10-stale-schema.md), with `page_size=1024`.

**Cause.** Page 2 shares a stored page with the header. Its commit kept the schema ID 0, which then stood for that commit.

**Fix.** Any write to that stored page stores the schema ID.

**Test.** `test_schema_version_is_the_stored_one_after_a_node_restart[1024]`.

**Cost.** None.
