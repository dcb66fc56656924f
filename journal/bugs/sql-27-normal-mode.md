# SQL-27: A shared database in locking_mode=NORMAL was refused

Found by an independent model's test of the SQLite fixes, after an unqualified `locking_mode=EXCLUSIVE` and a qualified `NORMAL`.

**Cause.** The fix of SQL-7 queried the connection's default mode.

**Fix.** The query names the shared database's schema. It costs nothing.

**Test.** SQL-27 in `tests/regression`.
