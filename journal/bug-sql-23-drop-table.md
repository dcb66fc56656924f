# SQL-23: DROP TABLE fails on a full disk (open)

Found by an independent model's test of SQLite, with `auto_vacuum=FULL` and with `page_size=512`.

**Cause.** A commit logs every changed page that is not all zeros, and may overwrite nothing before it is durable. With
`auto_vacuum` it moves up to half of the file. With small pages it changes many stored pages in part. Both exceed the log's
reserve, 1/32 of the disk.

**Status.** No fix was built. A reserve that always suffices is half of the disk, and would not help a disk that is already
full. Deleting rows in small batches works.

**Test.** SQL-23 in `tests/bugs/cases.txt`.
