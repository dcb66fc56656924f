# DISK-100: `reset-voters` deleted every lockspace and permission

**Found by** a model-run tester.

**Symptom.** After a reset, EX was granted on a prepared name of a named lockspace, and `default` admitted every user.

**Cause.** The reset began with a record of protocol version 0, to which no lockspace was carried over. Without a
running node, no copy of the table existed.

**Fix.** `carry_over_settings` gives every rebuilt record the newest version and definitions. Each stamp slot has both,
the reset reads them, and a node refuses a record that lacks them.

**Cost.** Without a running node, the command needs access to the storage.

**Test.** `tests/regression/disk/reset_voters_drops_lockspaces.py`, and the other cases of `pytest --bug DISK-100`.
