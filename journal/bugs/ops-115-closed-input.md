# OPS-115: `restore -` with a closed standard input reported success

**Found by** a model-run tester of the operator's procedures.

**Symptom.** It fenced every node, and restored nothing.

**Cause.** The current image got descriptor 0, and was read as a backup.

**Fix.** Every command first opens `/dev/null` as each closed standard descriptor, as the library does.

**Cost.** None.

**Test.** `tests/regression/operations/restore_reads_image_as_input.py`.
