# CLIENT-45: an eviction raised CommandError after a cancelled conversion

Class 3. An independent model's test of the clients found it, in one of about 180 evicted sessions.

**Effect.** `convert` raised "already has a pending request" instead of `FencedError`.

**Cause.** `FENCED` answered the revert's `CANCEL` before a push had ended the request, and the revert stopped there. That order was inferred, not traced.

**Fix.** The revert waits for the push.

**Test.** `tests/test_python_fenced_revert.py`.

**Cost.** None.
