# DISK-113: a replaced voter that returned stopped all grants

**Found by** a model-run tester.

**Symptom.** With another voter down, the replacement went to `catching_up` and stayed there.

**Cause.** A voter accepted the registration of a run from any connection.

**Fix.** A voter's hello has the token of its runs. A peer that is connected to the configured address ignores a
registration with another token.

**Cost.** A field in the hello.

**Test.** `tests/regression/disk/returning_voter_ends_quorum.py`, and the other cases of `pytest --bug DISK-113`.
