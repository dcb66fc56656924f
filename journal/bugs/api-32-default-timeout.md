# API-32: the default lock timeout was ignored while the node hung

**Found by** an independent model's check of recorded histories.

**Symptom.** The request ended after 7.5 s instead of 0.5 s.

**Cause.** Only the dispatcher knew the setting.

**Fix.** The node publishes it, and the client applies it.

**Test.** `tests/regression/api/default_timeout_ignored.py`.

**Cost.** None.
