# DL-141: the reports of deadlock detection filled a narrow link, and got a healthy node demoted

**Found by** the model that fixed [NODE-151](node-151-witness-records-fill-link.md). 0.5.0 has it.

**Symptom.** Two nodes had 3,000 queued requests each, on links of 20 Mbit/s. Without any fault, each round queued 104 ms of data on their links to the resolver, and a node was demoted.

**Cause.** A member sent its reports, of about 100 bytes for each lock, at the speed of the engine.

**Fix.** A `ByteWindow` on each member. A probe follows each report of over 4 KiB, and the resolver answers it. The longest delay on a link is now 36 ms. It needs protocol version 9.

**The deadlock bound outranks the window.** A late answer can also mean a long round trip or a busy resolver, and a plain window would then multiply a round's time. So the window is at least a sixteenth of the member's locks,
and does not apply while a probe has been unanswered for 100 ms. It also starts again in each round: one that had grown on a fast link queued 152 ms once that link became narrow.

**Cost.** A large answer takes up to 16 round trips, each of at most 100 ms. On a link with a longer round trip, an answer of over 32 KiB takes 100 ms more.

With 50,000 deadlocks at once on two busy cores, the longest took 1.4 to 1.8 s in three runs, and 1.6 to 2.4 s without the window.

**Not covered.** At 20 Mbit/s, a sixteenth of the reports of about 40,000 locks on one node takes 100 ms. A round on that link then takes 1.6 s too. The resolver's queries have no window, and at most 17 bytes for each lock.

**Test.** `SlowLinkHandoverTest.WaitReportsDoNotFillNarrowLink`, which also shows the delay at protocol version 8.
