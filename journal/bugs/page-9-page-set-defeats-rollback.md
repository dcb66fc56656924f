# PAGE-9: after `PAGE.SET`, a rollback left the lock in EX

**Found by** a model-run tester.

**Symptom.** `TXN.ROLLBACK` did not undo the raise of `LOCK.ATLEAST`.

**Cause.** The command attached its page through an explicit conversion, which a rollback keeps.

**Fix.** It stages the page without a conversion, as `VALUE.SET` does. The release still waits for the page's guard. The
command therefore no longer gets `TRYAGAIN` in a disk outage after it has taken effect.

**Test.** `tests/regression/pages/page_set_defeats_rollback.py`.

**Cost.** None.
