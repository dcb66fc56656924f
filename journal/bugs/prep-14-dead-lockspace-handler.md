# PREP-14: dead lockspace handler

A model-run tester found it. Once one lockspace's handler had completed, the recovery no longer moved when another's died.

**Cause.** A completed part counted as a running handler for ever.

**Fix.** It counts only while that handler holds an adopted write lock.

**Cost.** The next node requests the completed part again.

**Tests.** `tests/regression/prepared/dead_lockspace_handler_blocks_recovery.py`.
