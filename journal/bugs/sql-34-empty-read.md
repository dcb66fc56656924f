# SQL-34: A concurrent reader of an empty database held no lock

Found by reading the code for the fix of SQL-31. Another connection could create tables and commit while a transaction had seen none,
so a transaction on two databases was not serializable.

**Cause.** A concurrent transaction releases the root once it has locked page 1, which an empty file lacks.

**Fix.** It keeps the root of an empty file.

**Test.** `test_reader_of_an_empty_database_excludes_its_first_commit`.

**Cost.** A database's first commit waits for its readers, as every change of the schema does.
