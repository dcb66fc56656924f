# SQL-3: A commit overwrote a page of another database

Found by an independent model's test of SQLite. With `concurrent=1`, a transaction read and wrote frames that its database
had since given to another.

**Cause.** A transaction that has released the root keeps the extents of its copy, and a shrinking commit freed them at once.

**Fix.** Extents are freed only under EX on the file's access lock, which every transaction holds in some mode.

**Tests.** SQL-3 in `tests/regression`, `ExtentsStayAllocatedWhileATransactionMayUseThem`.

**Cost.** Beside another transaction, the space is freed only when a commit finds the disk full.

**Notes.** A prototype locked the root in each commit. That left the reads wrong, and made every commit wait for those that
allocate.
