# PAGE-8: a quiescing node refused the lock for the write of its page

**Found by** a model-run tester.

**Symptom.** A holder attached a page after `quiesce` had begun. Its checkpoint got `not_member`, and the command
failed.

**Cause.** The node began to refuse locks once, when it had no unwritten page, and never checked again.

**Fix.** `is_refusing_locks` tests for unwritten pages at each request.

**Test.** `tests/regression/pages/quiesce_prevents_page_write.py`.

**Cost.** None.
