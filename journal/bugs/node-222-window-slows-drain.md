# NODE-222: a drain of long names on an idle link took three times as long

**Found by** a model-run tester. The fix of [NODE-150](node-150-rounds-fill-narrow-link.md) caused it, and no release has it.

**Symptom.** With 30,000 names of 240 bytes and a round trip of 10 ms, a drain took 10.5 s instead of 3.1 s at protocol version 8.

**Cause.** A window became at most twice the bytes that preceded a `Suspend`. Without overlap that is one round, which had an eighth of the window, so it never grew.

**Fix.** Without overlap a round may have half the window. A timely answer no longer shrinks a handover's window.
Other windows still shrink then, since they outlive an epoch, and their link may have changed.

**Test.** `SlowLinkHandoverTest.RoundsOfLongNamesUseWideLink`. Its drain fell from 2,322 to 572 ms of simulated time at version 8, and from 222 to 172 ms at version 9. Only version 8 exceeded its limit before the fix.
