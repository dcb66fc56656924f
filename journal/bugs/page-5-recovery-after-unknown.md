# PAGE-5: the documented page recovery lost a member's change

**Found by** a model-run tester.

**Symptom.** A handler that followed the manual wrote and confirmed a page without the unwritten version of a member
that was frozen for 2 s.

**Cause.** Step 2 took the newer of the buffer and the disk for every state but `current`, and so for `unknown` too.

**Fix.** The step repeats the read after `unknown`, and uses the buffer only if it has a page. `examples/ticketing` was
checked and is unchanged: it reads no page, but applies every server's log to the disk's page. The manual now names that
alternative.

**Test.** `tests/regression/pages/page_recovery_takes_unknown_as_base.py`, whose handler follows the manual's text.

**Cost.** None.
