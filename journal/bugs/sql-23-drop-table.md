# SQL-23: DROP TABLE fails on a full disk

Found by an independent model's test of SQLite, with `auto_vacuum=FULL` and with `page_size=512`.

**Cause.** A commit logs every changed page that is not all zeros, and may overwrite nothing before it is durable. With
`auto_vacuum` it moves up to half of the file. With 512-byte pages, the free list changes one stored page in 15. Both exceed the log's
reserve, 1/32 of the disk.

**Fix.** A `sqlite3_autovacuum_pages` callback limits the moves to the free space, and later commits continue. A database with 512-byte pages
leaves a reserve that covers its free list.

**Tests.** SQL-23 in `tests/regression`, `tests/test_sqlite_full_disk.py`.

**Cost.** Such a database holds 5% less. A commit that moves over 16 pages reads the catalog. On a full disk, the callback replaces the program's own
if the database is attached.

**Failed attempt.** An estimate of the moves from the page counts also limited a deletion at the end of the file, which then had to log pages
that a whole vacuum truncates. An independent model's review found that. The callback now counts the moves in the pointer map.

**Beside another file.** The count needs `sqlite3_db_cacheflush`, which was omitted beside any other writing file. But SQLite's phase one leaves changed pages only in a
temporary database, so only an earlier one prevents the flush (`test_table_is_dropped_beside_another_file`).

**Open.** That case remains: a temporary database in the write transaction, before an attached shared one. The flush would write its pages after its phase one,
and SQLite has no call that flushes one file. With `secure_delete`, small pages and interleaved tables, the commit changes a part of every stored page. Only half of the disk would
be a sufficient reserve. A log of partial pages needs another recovery, since a torn home frame has no other copy, and was not attempted. Another
database can also take the larger reserve. Stock SQLite fails on a full disk too, for its journal. Deleting rows in small batches works.

What remains is listed as SQL-50. `drop_table_fails_on_full_disk.py --secure-delete` shows its first case.
