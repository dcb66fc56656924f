# API-38: A diagnostic was written into an attachment

Found by an independent model's test of the clients. In a program with closed standard descriptors, a SQLite error message
ended another connection's attachment.

**Cause.** The attachment's socket or shared memory got descriptor 2.

**Fix.** That of [SQL-12](bug-sql-12-standard-descriptors.md): the extension fills the closed descriptors before it attaches.
It does not cover a program that calls `Node::attach()` itself and then writes to a descriptor that it has closed.

**Test.** API-38 in `tests/bugs/cases.txt`.

**Cost.** None.
