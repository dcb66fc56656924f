# PAGE-10: a release with a page failed with `retryable`, but had ended the lock

**Found by** a model-run tester.

**Symptom.** That is the code of a full page memory, after which a caller writes the page under its lock.

**Cause.** An acknowledged release reports its timeout as `retryable`.

**Fix.** With `release_data` it reports `unacknowledged`, as a down-conversion does.

**Test.** `tests/regression/pages/failed_release_with_page_ends_lock.py`.

**Cost.** A program can get that code from a release.
