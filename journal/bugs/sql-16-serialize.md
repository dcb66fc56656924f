# SQL-16: serialize() returned pages of zeros

Found by an independent model's test of SQLite. The node stopped during the call, which succeeded.

**Cause.** SQLite 3.40 stores zeros for a page that it cannot read, also from a local file. It reports only a failure of its
first statement, `PRAGMA page_count`.

**Fix.** That pragma copies every page, so the later reads need no node.

**Tests.** SQL-16 in `tests/regression`.

**Cost.** One more copy, beyond 8 MiB in `TMPDIR`. Inside a transaction the VFS sees only the pragma's name, so any first
`page_count` there makes the copy.

**Notes.** `integrity_check` still lists a failed read among its rows, as in stock SQLite.

The first fix left the transaction open after an I/O error in the pragma, and also copied for `pragma_page_count()`.
`test_failed_page_count_ends_the_transaction` covers both.
