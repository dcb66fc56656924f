# CLIENT-13: LOCK.GROUP omitted a listed lock

Found by an independent model's test of locks and deadlocks. It replied 1 for an attached or already grouped lock, and the
cycle was never broken.

**Cause.** The error of `attach` was discarded.

**Fix.** `LockGroups` keeps all locks of a group under one transaction ID: an attached lock makes the group a part of the
connection's transaction, and joins the group when it is detached. A lock of another group is refused, since merging the
groups would invent waits.

**Tests.** `clients/lock_group_ignores_attached_lock.py`, `test_detached_lock_stays_in_its_group`. Scripts are in
`tests/regression`.

**Cost.** One new refusal.
