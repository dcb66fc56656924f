# NODE-150: overlapping rounds of a handover filled a narrow link

**Found by** a model-run tester of the speed work, so no release has it. With 30,000 names of 240 bytes on links of 20 Mbit/s, a conversion during a drain took 3.7 s at protocol version 9, and 0.65 s at 8.

**Cause.** The rounds were limited by their number and their locks. Sixteen with long names put over 500 KB on one link, and requests and heartbeats queued behind them. [NODE-151](node-151-witness-records-fill-link.md) added to that.

**Fix.** `ByteWindow` limits the estimated bytes of the rounds in flight to each node, and a round's names to an eighth of that. The simulator's links now can have a bandwidth.
These are the longest delays of a message there, with 30,000 names of 250 bytes, 20 Mbit/s and a round trip of 4 ms, at version 9:

| Version of the fix | Drain, ms | With the undrain, ms |
|---|--:|--:|
| None | 262 | 574 |
| A window from the bytes of all rounds in flight | 65 | 153 |
| Also smaller rounds | 26 | 138 |
| **A window from the bytes that precede a `Suspend` on its link, and the minimum after a timeout** | 25 | 45 |

**Wrong guess:** that a round's reply measures the round's bytes. Most of them are in its `Transfer`, which follows the reply, so the window doubled twice before any delay showed.
A fixed window of 32 KiB was rejected by analysis: it would limit a long, fast link to about 600 locks per round trip.

On real nodes the longest conversion is now 0.08 s, with no demotion, once the script's 6,000 waiters are left out. With them it is 0.4 to 0.6 s, and a node is demoted as unresponsive even without a drain.
By reading, that is the deadlock reports, which have no window. These are single runs on a saturated host.

**Cost.** The window needs some round trips to grow, and jitter of over 10 ms returns it to 32 KiB. By calculation that still fits 7 rounds with short names and values on 8 nodes, and 15 on 16.
The leaves of [the overlap's measurements](../handover-overlap.md) were not timed again.

**Tests.** `SlowLinkHandoverTest.RoundsDoNotFillNarrowLink` and `DrainAndPromotionDoNotFillNarrowLink`.
