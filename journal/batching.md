# Batching

## Problem

On loopback a packet costs about 11 µs of CPU (send, receive and TLS), and any wait adds directly to
lock time. On a tunnelled network a packet costs several times that, and a wait of 0.5 ms is small
beside the round trip. One policy must suit both, with no setting.

The method is that of [threads.md](threads.md). Times are in µs, on `ticketing` at peak.

## Starting point

One send per peer per loop iteration, and one per `SubmissionBatch`. A thread that finds another
one sending leaves its bytes to it. Batches grow by themselves as the loop slows down.

## Options on loopback

These were temporary switches. None was committed to the main branch, since none gained anything.

| Option | p99 | Default in that sitting | TCP segments | Other effect |
|---|---|---|---|---|
| Hold a master's replies until the caller's next submissions, to share packets | 1,417 | 1,425 | unchanged | `rows`: 1.31 M/s against 1.48 M/s |
| Hold packets that contain only releases for up to 200 µs | 1,524 | 1,466 | 18% fewer | median handoff 216 against 75 |
| At least 100 µs between sends to one peer | 2,605 | 1,425 | 25% fewer | median lock time 721 against 213 |

The first option rarely finds a reply and a request for the same one of 7 peers. The second would need
to exempt locks that have had a blocking notice, and even without that exemption it left p99 unchanged.

## A slow network

The kernel had no `netem`, so the network was emulated inside the process: each received segment
was held for 1 ms, and "dear" adds a 30 µs busy wait to each send. The dear runs used 200,000 resources.

| Packets | Policy | p50 | p99 |
|---|---|---|---|
| Dear | per iteration | 9,306 | 28,180 |
| Dear | replies held for the caller's submissions | 9,568 | 32,506 |
| Dear | 250 µs between sends | 8,094 | 24,773 |
| Dear | 500 µs between sends | 6,291 | 18,481 |
| Dear | the committed pacer (next sitting) | 6,324 | 19,530 |
| Cheap | per iteration | 4,817 | 11,862 |
| Cheap | the committed pacer | 5,505 | 13,566 |

**Wrong guess: that batching per iteration regulates itself.** It does keep up, but only by running the
loop at saturation, where each hop waits for whole iterations.

## Decision

Commit 6e160f4 paces each connection to one send per quarter of TCP's minimum round trip, if that is
at least 0.5 ms. Two sends after a quiet period go at once, so the idle round trip is unchanged. The
minimum is used because the smoothed round trip includes delayed acknowledgements and queueing.

The trade-off is real: p99 falls by 31% where packets are dear, and rises by 14% where they are cheap,
with 70% fewer segments. A long round trip inside one cluster usually means a tunnel, so pacing is on.

In the emulation the round trip was added to the value read from `TCP_INFO`. The pacer has not yet run
on separate hosts.
