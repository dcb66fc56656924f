# SQL-22: The catalog fills below the documented limits (open)

Found by an independent model's test of SQLite. With names of 60 bytes, a disk of 16 GiB took 897 databases. A disk that had
grown from 4 MiB to 1 GiB took 16.

**Cause.** Format 1 gives all names and extents 64 KiB, and fixes the number of root pages when the disk is formatted. The log
follows the catalog directly, and the extents follow the roots.

**Status.** Both need a new format and a migration, which have not been attempted.

**Tests.** SQL-22 in `tests/bugs/cases.txt`.
