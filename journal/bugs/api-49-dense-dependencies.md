# API-49: dense deadlocks with dependencies outlast 2 s

Class 2. A model's review of the fix of [CLIENT-33](client-33-many-child-tasks.md) found this side effect.

**Effect.** With 1,000 transactions of 20 requests and one dependency each, the last victim comes after 8 s, instead of 0.3 s.

**Cause.** By reading: `VictimSelector::verify_candidates` selects few victims in each round.

**Attempt.** The two versions without that verification chose victims whose cycles were not minimal. The fix stays, because
without it two clients suffice for a missed or false deadlock.

**Test.** `tests/regression/api/dense_attached_requests.py`.

**Resolution.** [Explicit owners](../lock-owners.md) have replaced dependencies. The test now attaches the request.
