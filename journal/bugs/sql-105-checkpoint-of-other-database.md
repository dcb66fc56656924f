# SQL-105: a one-row `INSERT` checkpointed another database's bulk load

**Found by** a model-run tester.

**Symptom.** It took 3 to 17 s.

**Cause.** Any connection that met an overflow record checkpointed it, and won the segment while the writer published
its pages.

**Fix.** The writer holds a lock `overflow` until its checkpoint, and others leave the record to it. Keeping the segment
itself would block other commits while the writer has a cursor open.

**Test.** `tests/regression/sqlite/statement_checkpoints_other_database.py`.

**Cost.** One lock request for each commit above 256 KiB, and for each transaction that meets one.
