# PREP-18: null locks count

A model-run tester found it. NL locks counted against the limit of a prepare.

**Cause.** The check used the transaction's lock count.

**Fix.** It counts the locks above NL.

**Cost.** None.

**Tests.** `tests/regression/prepared/null_locks_count_against_prepare_limit.py`.
