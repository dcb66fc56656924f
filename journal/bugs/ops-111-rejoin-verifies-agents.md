# OPS-111: a rejoin failed on the deleted options file of a removed node

**Found by** a model-run tester of the operator's procedures.

**Symptom.** `interlock node` exited instead of rejoining.

**Cause.** Each incarnation verified the agents of the configuration that the process had started with.

**Fix.** They are verified at the start of `interlock node`, and in `Node::open`.

**Cost.** None.

**Test.** `tests/regression/operations/removed_options_file_ends_rejoin.py`.
