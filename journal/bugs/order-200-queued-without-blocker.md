# ORDER-200: a request gets `queued` in a rebuild although no other lock blocks it

**Found by** the history check's `wait_has_blocker`, which then excused it. A model's review showed that grant rules 2 and 3 do not permit that. **It is open.**

**Symptom.** The only lock on a name gets a `queued` event when its master is demoted, and then its grant. One such wait on real processes lasted 3 ms. Nothing is granted wrongly.

**Cause.** The successor counts the lock's own records as blockers until the rebuild has resolved them:

- for a conversion, its held mode;
- for a request of the demoted master itself, the witness record of its void grant.

**Proposed fix.** Send no `queued` while only those records block the request. Then delete the exception in `check_blockers` of `tests/history_check/checker.hpp`.

**Tests.** `UnblockedRequestTest` has both cases, which are expected to fail.
