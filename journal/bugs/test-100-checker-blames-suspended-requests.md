# TEST-100: the checker reported false violations for an ordered call

**Found by** a model-run test of 0.5.0.

**Cause.** `LockTracker::check_answer_delay` counted from the call, although a request of `acquire_all` waits on its node for the grant of an earlier name.

**Fix.** A history says in its header that its calls are ordered. The limit then counts from the last outcome in the transaction, and not while another of its requests is queued.
Doing so for every history was rejected, since it would excuse a lost request beside an unrelated wait.

**Cost.** With sampled names, the predecessor may be missing from the history, so that limit is not checked for such a run.

**Tests.** `operations/checker_blames_suspended_requests.py`, and three cases in `tools/checker/testdata/delays.txt`.
