# PREP-22: deferred guard

A model-run tester found it. One guard that its master deferred blocked every later orphan.

**Cause.** Placements finished in order, and each reply awaited all earlier ones.

**Fix.** They finish as their guards are granted, and a reply awaits only its own.

**Cost.** None. 2,048 deferred guards still fill the window.

**Tests.** `PersistentIdentityTest.UnansweredGuardDelaysNoOtherOrphan`, `tests/regression/prepared/deferred_guard_blocks_unrelated_orphans.py`.
