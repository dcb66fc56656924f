# OPS-104: blockers hides orphan

Found by a model-run tester. `blockers` showed an orphan as PID 0 on its keeper, and the guide then evicted that node.

Cause: The text omitted the lock's state.

Fix: `blockers`, `abort`, `terminate` and the guide name the orphan, and the commands that end it.

Test: `tests/regression/operations/blockers_hides_orphan.py`.
