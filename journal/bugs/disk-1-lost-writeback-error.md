# DISK-1: a flush confirmed a lost write

**Found by.** Independent models' tests of the disk, of field conditions, and of the manual's stated limits.

**Symptom.** After a writeback error and a restart of the service, a flush returned `ok`, and the block read as zeros.

**Cause.** The service kept its cache ID unless it had evidence of a loss. The evidence was a marker in `/dev/shm`, or
an error that Linux reports once. A kill, a new container or another program's `sync` removed it.

**Fix.** The cache ID stays only with proof of the opposite: the previous run's final flush, on a descriptor that was
open throughout. The marker and the boot fingerprint are deleted. The launcher's trial run now ends with a flush too.

**Test.** Its cases in `tests/regression`, and `KeepsCacheIdOnlyAfterFinalFlush`. Two tests expected a flush to
succeed after SIGKILL. They now use SIGTERM, and `KeepsButDoesNotConfirmWritesOfKilledService` covers the kill.

**Cost.** After a kill of the service, a node that had unflushed writes fails every flush until it restarts, even if
nothing was lost, and the image's page cache is dropped. Durable writes, and so SQLite and the socket, are unaffected.

Repeating the unflushed writes from the client was rejected: another node may have overwritten them since.
