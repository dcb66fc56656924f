# NODE-191: the restores of one name's locks filled a link, and got a survivor evicted

**Found by** a model-run tester of the core. 0.5.0 has it.

**Symptom.** A node held 1.3 million CW locks on a name of 255 bytes, whose master crashed. One request for that name put over 256 MiB into the link to the new master, and one of the two survivors was evicted.

**Causes.** The locks of a demanded name were sent in slices, but without a window. The background scan's window counted locks, which is 4.7 MB with such names.
The test then showed a third: a lock that its owner restores at its own master is answered at once, and each sent a witness record.

**Fix.** Both kinds of restore have a `ByteWindow`, which their answers confirm. That of the scan is at least 256 KiB, so that a busy master, which answers late, does not slow the rebuild twice.
A restored lock in a shard that its witness does not trust yet sends no record, since the synchronization will send it again anyway, within its own window.

**Cost.** On a long path, a name with many locks takes a few round trips more until the window has grown. The rebuild's duration was not timed again.

**Test.** `SlowLinkHandoverTest.DemandedLocksDoNotFillNarrowLink`. The tester's run on real processes had no eviction after the fix.
