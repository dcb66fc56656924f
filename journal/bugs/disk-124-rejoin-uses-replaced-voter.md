# DISK-124: a node that rejoined connected to a replaced voter

**Found by** a model-run tester.

**Symptom.** The crash of one other voter then evicted it.

**Cause.** Each incarnation used the addresses of the process's start, and read the file again only without a
connection.

**Fix.** Each incarnation reads the file, and does so again while a voter answers no request.

**Cost.** None.

**Test.** `tests/regression/disk/rejoin_uses_replaced_voter.py`, and the other cases of `pytest --bug DISK-124`.
