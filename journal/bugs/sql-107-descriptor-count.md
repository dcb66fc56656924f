# SQL-107: a connection takes 9 descriptors, and the manual said 7

**Found by** a model-run tester.

**Symptom.** The attachment has 3, and each of its two queues 3.

**Cause.** The manual's number was never measured.

**Fix.** It says 9. The extension also refuses a URI parameter that resembles one of its own, such as `lockspace`, which
it used to ignore.

**Test.** `tests/regression/sqlite/connection_descriptor_count.py`, which reads the manual's number.

**Cost.** None.
