# SQL-13: Commits rested on a superblock that was not durable

Found by an independent model's test of SQLite. After a power loss, the disk was reported as another application's.

**Cause.** A second program accepted the superblock during its writer's flush.

**Fix.** While the catalog is blank, a connection flushes and reads the superblock under the volume lock.

**Tests.** SQL-13 in `tests/regression`, `SuperblockOfADeadWriterIsDurableBeforeItsUse`.

**Cost.** One more read for each new connection.
