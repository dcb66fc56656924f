# PAGE-3: a late `read_page` overwrote the frame of a later grant

**Found by** a model-run tester.

**Symptom.** A read that began under PR ended after a conversion to NL and a new grant, and returned the older page as
`current`.

**Cause.** Nothing compared a read with its lock's later requests. It was also copied when its event left the ring, not
when the application received it.

**Fix.** A read records its lock's mode and request number, and is delivered like a grant. See PAGE-2.

**Test.** `tests/regression/pages/late_page_read_is_stale.py`, and `LateGrantOrReadLeavesTheBufferOfALaterGrant` in
`page_test.cpp`.

**Cost.** A read that overlaps any request of its lock is `unknown`.
