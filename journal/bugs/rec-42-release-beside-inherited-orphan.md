# REC-42: `release_retained_lock` fails beside an inherited orphan

Class 3, open. Simulator seeds 31078522 and 31198648 found it in version 0.3.1. Nothing is lost.

**Cause.** A recoverer inherits a lock, and fails before the departure ends. Once it is recovered, its successor keeps that orphan.
`has_interrupted_adoption` cannot tell it from one that a handler has adopted and left. No fix has been attempted.

**Test.** `tests/regression/recovery/inherited_orphan_refuses_release.py`, which is expected to fail.
