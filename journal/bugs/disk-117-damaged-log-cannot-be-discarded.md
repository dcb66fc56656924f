# DISK-117: with voters, no command discarded a damaged lock log

**Found by** a model-run tester.

**Symptom.** No node could start, and the command that the message named refused the back end.

**Cause.** `accept-image` was only for an image file.

**Fix.** `accept-image --discard-lock-log` evicts and fences the stopped members, and writes an empty header. It refuses
beside a running member.

**Cost.** None.

**Test.** `tests/regression/disk/damaged_log_cannot_be_discarded.py`, and the other cases of `pytest --bug DISK-117`.
