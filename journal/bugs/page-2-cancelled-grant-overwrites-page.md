# PAGE-2: a cancelled conversion overwrote the frame of a later grant

**Found by** a model-run tester.

**Symptom.** The poll that reported `cancelled` set an EX holder's frame to an older page, as `current`.

**Cause.** `receive_grant` copied the slot before it found that the request had been superseded.

**Fix.** `deliver_grant_slot` is the only writer of a `GrantData`. It runs when the application receives a grant or a
read, and copies only if the lock still has that request's number and mode, under a valid lease. A withdrawn grant
writes nothing.

**Test.** `tests/regression/pages/cancelled_grant_overwrites_page.py`, and `LateGrantOrReadLeavesTheBufferOfALaterGrant`
in `page_test.cpp`.

**Cost.** A grant that is received after the lock's next request or its release has an `unknown` page and an invalid
value.
