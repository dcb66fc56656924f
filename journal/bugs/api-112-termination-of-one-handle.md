# API-112: a terminated process kept writing through its other handle

**Found by** a model-run tester.

**Symptom.** It lost EX, and got hundreds of writes per second confirmed while another node held PR. A busy process also
counted as idle.

**Cause.** The idle check and `terminate` took one handle for the process.

**Fix.** Both act on all of a process's handles of the node. See API-105.

**Test.** `tests/regression/api/terminated_process_writes_through_other_handle.py`.

**Cost.** A termination ends every SQLite connection that the process has on that node. An idle transaction is not ended
while another handle of its process makes calls.
