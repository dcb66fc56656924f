# SQL-22: The catalog filled below the documented limits

Found by an independent model's test of SQLite. With names of 60 bytes, a disk of 16 GiB took 897 databases. A disk that had
grown from 4 MiB to 1 GiB took 16.

**Cause.** Format 1 gives all names and extents 64 KiB, and fixes the number of root pages when the disk is formatted.

**Fix.** Both continue in extents. A disk gets [format 2](../../docs/internals/sqlite.md#format-2) only when it needs one, where format 1 failed.
The migration writes one sector and moves nothing.

**Tests.** SQL-22 in `tests/regression`. `ExtensionCrashTest` loses power at each write of the migration and of the first continuation.

**Cost.** Earlier releases cannot open such a disk. Reading a catalog above 64 KiB takes two more round trips.
