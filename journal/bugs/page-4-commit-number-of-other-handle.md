# PAGE-4: a commit number did not cover the locks of the process's other handles

**Found by** a model-run tester.

**Symptom.** The next holder of a lock got a lower number than its previous holder had issued through another handle or
lockspace.

**Cause.** Each client issued in its own header, and the node reads only the header of the client whose lock ends.

**Fix.** `CommitNumberIssuer` writes each number to the header of every client that the process has of that node. It
knows a node by its process, its engine's thread and its incarnation. A random ID in the node's page was written first
and dropped: it needs a new session layout, which a node of 0.5.0 would refuse after a rollback. Collecting in the node
would cost each operation one cache line for each handle of the process.

**Test.** `tests/regression/pages/commit_number_of_other_handle_falls.py`, and
`CommitNumberCoversTheLocksOfEveryHandleOfTheProcess` in `page_test.cpp`.

**Cost.** In a process with several handles, an issue takes a mutex and visits each handle.
