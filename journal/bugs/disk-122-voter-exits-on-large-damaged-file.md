# DISK-122: a voter exited on a damaged state file of over 1 MiB

**Found by** a model-run tester.

**Symptom.** Exit status 2, after which its unit did not restart it.

**Cause.** The size limit was an error of the configuration.

**Fix.** Such a file counts as damaged.

**Cost.** None.

**Test.** `tests/regression/disk/voter_exits_on_large_damaged_file.py`, and the other cases of `pytest --bug DISK-122`.
