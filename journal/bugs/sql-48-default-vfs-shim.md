# SQL-48: A shim as the default VFS crashed

Found by an independent model's test of the clients. Under `sqlite3 -vfstrace`, an insert of `CURRENT_TIMESTAMP` into a shared database ended with `SIGSEGV`.

**Cause.** The VFS `interlock` copied 11 methods of the default VFS, such as its clock. They then got the wrong first argument, whose `pAppData` a shim reads.

**Fix.** Each method of the default VFS is called with that VFS.

**Test.** SQL-48 in `tests/regression`.

**Cost.** One more indirect call.
