# LOCK-16: a demoted node never delivered a grant whose master was drained meanwhile

Found by a model-run test of 0.5.0. A demoted node delivers no grant of a master that has ended, and leaves it to the restoration. But a suspended lock gets a `Rebind` and no restoration, so its request never ended, and its name stayed blocked.
A `Rebind` now schedules the delivery again.

Test: `locks/rebind_loses_undelivered_grant.py`.
