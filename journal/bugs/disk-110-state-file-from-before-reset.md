# DISK-110: one state file from before a reset ended every node

**Found by** a model-run tester.

**Symptom.** The voter's old record replaced the current one on all three.

**Cause.** A reset started the ballots and the runs at 0 again, so the old ones were higher.

**Fix.** Both start at the reset's epoch × 2^32. No format changes.

**Cost.** None. A reset by 0.5.0 or earlier has no such ballots, so its older files stay harmful until the next reset.

**Test.** `tests/regression/disk/state_file_from_before_reset.py`, and the other cases of `pytest --bug DISK-110`.
