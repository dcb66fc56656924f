# PAGE-7: cached pages filled the lock quota for good

**Found by** a model-run tester.

**Symptom.** A client with one lock at a time attached more written pages than `max_lock_count`. Every later request was
refused.

**Cause.** Each cached page has a pin, which counted against the quota. Only a further attachment evicts a page, and
that needs a lock.

**Fix.** The locks of pages count against no quota. `max_page_memory_mib` already charges each page for them.

**Test.** `tests/regression/pages/cached_pages_exhaust_lock_quota.py` and `cached_pages_exhaust_lockspace_quota.py`.

**Cost.** A lockspace's reported `lock_count` omits them.
