# The steady state of `national`

## Problem

Before any fault, `national` with `--round-trip-us 100` had a p99 lock time of 25 to 30 ms, which rose to over 200 ms within 7 s. The target is
3 ms. No failover can bring p99 "back under 6 ms" from there.

The first guess was cache misses in 64 million locks. It was wrong: 8 million locks gave the same figures. So most runs below have 8 million,
8 nodes on 30 vCPUs, and other load on the host. They are single runs unless noted.

## Causes

| Change | p99 by 100 ms, ms |
|---|--:|
| None | 23 to 30, and 200 after 7 s |
| None, without the added round trip | 4.5 to 6.5 |
| The first two below | 6.3 to 10, without a trend |
| The same, on a busier host, two runs: p99 of the whole run | 9.7 and 9.1 |
| With 1,024 fast slots, alternating with the previous row | 8.3 and 9.5 |

1. **The benchmark's delay switched off the send thread.** That thread starts when the engine spends enough time in socket calls. The delay
   line sent from a timer, outside the measured part of the loop, so the engine thread made every call itself, and 53% of it was the kernel.
   This was an error of the measurement, and most of the gap.
2. **A cached lock stayed in the index of blocking locks for ever.** One notice put it into two ordered sets and a map, until its release. A page cache
   converts down and never releases, so the index grew by 100,000 locks a second. It took 6% of the engine after 5 s, and the operators' sampler
   scanned it. A lock now leaves the index once its mode conflicts with none of its notices. The entry keeps the union of those modes: the requester's own
   mask is reset by each conversion, and a holder that alternates between two blocking modes would lose the version from which its cycle is confirmed.
   Its gain in p99 was not timed apart from the first change.
3. **An event loop has more shared locks than fast slots.** A node runs 13,600 transactions a second on one thread, and they hold about 350 delegated
   locks at once. With 64 slots the median request took 25 to 37 µs, since it went through the engine, and with 1,024 it took 3.5 µs.
   p99 moved by less than the noise. [The slots](fast-path.md#slots-of-an-event-loop) are now 384.

Holding the delayed bytes at the receiver, until the segment's send time plus the delay, would avoid one wait for the sender's loop. It was not built:
the time in the send thread's queue would overlap with the delay, and flatter Interlock.

## What remains

A node sends about 250,000 messages a second that a transaction awaits, to 7 peers, in 140,000 packets. A packet on loopback costs about 6.5 µs, since the
sender's call also runs the receiver's TCP. So the send thread is saturated, and batching grows until it keeps up: one pass over the peers takes about 45 µs. A remote
request waits for parts of four such passes and for three iterations of an engine, and takes about 160 µs instead of the idle 24.

A booking makes 20 remote requests, and about 7 of them also wait for a cached lock's down-conversion. So its floor at a round trip of 100 µs is 2.7 ms,
and each 10 µs of overhead per round trip adds 0.27 ms. With 4 vCPUs per node there is no core for a second send thread. **3 ms cannot be reached on one such host
with kernel TCP.**

With 64 million locks on an otherwise idle host, the typical p99 of 100 ms was 5 to 6 ms without an added round trip, and 8 to 9 ms with it. Both had bursts
of 15 to 176 ms at the same offsets in several runs of one seed, 1.3 and 3.8 s. The likely cause is a convoy on the hottest train: a booking holds 8 data pages
while it waits for the inventory, and that train has 4.8% of all transactions. It was not traced.
