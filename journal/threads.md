# Threads

[Sessions](sessions.md) have since replaced this design.

## Problem

Lock time per transaction is a few sequential round trips. With an engine thread, a round trip wakes
three threads: the master's engine thread, the requester's, and the caller. The first version measured
an idle round trip of 216 µs, while the system calls on its path take about 20 µs.

## Method

A 32-vCPU AMD EPYC VM that ran nothing else; `interlock bench --duration 3 --warmup 0.5` with 8 nodes
and delegation on. Each figure is the median of three interleaved runs, with the range where it
matters. The variants were selected by temporary switches in one binary, so that they could be
interleaved; the commits below contain the same logic. Each table is one sitting, and equal settings
drift by about 20% between sittings. Times are in µs.

## Who runs the event loop

| Variant | Commit | `ticketing` p50 | p99 (range) | CPU per request | Idle round trip | `rows` requests/s |
|---|---|---|---|---|---|---|
| Engine thread; callers only send | 9ce1fa2 | 737 | 2,048 (2,007 to 2,056) | 35.0 | 216 | 1.12 M |
| A waiting caller runs the loop, and the background thread takes over at once when it returns | 87c54bc | 1,368 | 3,604 (3,457 to 3,736) | 31.2 | 180 | |
| Takeover only by a watchdog while callers return quickly | 1f973e3 | 512 | 2,146 (1,876 to 2,179) | 25.0 | 183 | 1.11 M |
| Spinning for 250 µs | 9794a18 | 219 | 1,466 (1,311 to 1,507) | 27.0 | 112 | 1.20 M |
| The same, for 1,000 µs | | 241 | 1,655 (1,114 to 1,769) | 27.1 | 43 | |
| 250 µs, and an absence is long from 1 ms instead of 200 µs | | | | | | 1.50 M |
| No lock work and no TLS (`--backend none`) | | 259 | 823 (766 to 1,073) | 26.9 | 68 | |

**Wrong guess: that a caller in the loop can only help.** With immediate takeover it was the worst
variant. At peak a packet arrives in almost every gap between two polls, so the background thread
woke constantly, and the two threads contended for both mutexes. With spinning added, immediate
takeover still had a p99 of 2,785 against 1,425.

So the background thread stays disabled between polls. It sleeps on an outer epoll instance, in
which one `epoll_ctl` enables or disables the loop's descriptor with no wake-up. A returning caller
re-arms a watchdog timer at most every 0.5 ms. A caller that stays away delays its peers by 1 ms at
most.

**Wrong guess: that 200 µs away from `poll()` means a slow application.** On `rows` a caller spends
that long submitting. Each such absence enabled the background thread, whose contention lengthened the
next absence. Commit b95d823 counts quick and late returns instead. A return is late after 1 ms for
a queue, and after 100 µs for a blocking call. With it, `rows` ran at 1.48 M (1.39 to 1.62).

## Spinning

A thread spins while at least three of four gaps between inputs are under 250 µs, which heartbeats
alone do not sustain. A window of 1,000 µs gained nothing at peak. It shortens the idle round trip,
where each of 7 masters sees only every seventh request, but it would spend a core at 1,000 packets/s.

Each step calls `sched_yield()`, and a step that takes long shows that the core has other work.
Spinning is then suspended, for 5 ms up to 2 s. With 8 nodes on 2 cores at 40,000 requests/s, p99 was
4,522 with the policy, 4,948 with no spinning and 4,751 with no suspension: equal within noise. The
suspension exists for a core shared with a CPU-bound thread, where each yield would lose a time
slice. That case was not measured.

## Many application threads

`build/bin/call_benchmark`: wall time per remote lock and release over all threads, with two nodes.

| Variant | Blocking, 1 thread | 8 | 64 | `poll()`, 1 thread | 4 | Descriptor |
|---|---|---|---|---|---|---|
| Engine thread | 169 | 31.0 | 12.8 | 150 | 53.2 | 151 |
| Only the loop's thread spins | 39.9 | 26.9 | 14.3 | 47.3 | 38.5 | 92.9 |
| Other waiters spin too (6d52e82) | 44.4 | 14.1 | 14.2 | 49.6 | 23.2 | 96.0 |
| The same, with a mutex spin of 10 µs instead of 100 µs (0e82815) | 42.9 | 22.4 | 15.2 | 43.1 | 25.5 | 106 |

The longer mutex spin made no measurable difference to `ticketing` or `rows`. With 64 blocking
threads the rate stays near 70,000/s in every variant. The likely bound is the one thread that issues
every wake-up.

A later profile put a quarter of all CPU in `futex_wake`. Two changes followed, measured in three interleaved
runs on a noisy host, as thousands of pairs per second:

| Variant | Local, 1 thread | Local, 4 | Remote, 8 | Remote, 64 |
|---|---|---|---|---|
| Before | 727 (669) | 160 (155) | 76 (71) | 45 (40) |
| A thread wakes at most two blocking calls, which wake the rest | 674 (663) | 195 (177) | 92 (81) | 71 (62) |
| Also: a local grant takes the engine's mutex once, not four times | 683 (656) | 259 (224) | 90 (80) | 67 (62) |

The first change cannot affect local calls, so those columns show the noise. It doubles the CPU per call at 64 threads, since
more of them now spin on the engine's mutex, which is the next bound. **Wrong guess: that three fewer uncontended acquisitions
would show on one thread.** High rates still need a completion queue.

## What bounded p99 next

At that point p99 was 1,606 (1,491 to 1,638), and the `valkey` backend's, on Debian's Redis, was 1,851
(1,753 to 2,179). The medians were 285 and 713.

**Wrong guess: that the tail comes from stalls.** Timing every phase of the loop on two nodes found at
most about 30 phases over 150 µs in 2 s, together under 5 ms, and no takeover by the background thread.
The tail is queueing on the node's one thread:

| Offered requests/s | p50 | p99 |
|---|---|---|
| 75,000 | 169 | 487 |
| 150,000 | 166 | 631 |
| 300,000 | 274 | 1,491 |

At peak that thread is about 75% busy: 30% in `send` (which on loopback includes the receiver's TCP
processing), 10% in `recv`, 10% in libssl and libcrypto, and 11% in the engine and the load generator.
Halving its cost per request should give about the second row. The engine is under a sixth of the thread's
work; [engine-shards.md](engine-shards.md) has the later test of several engines.

## The cost of one packet

The `none` backend sends 2.3 times as many messages as Interlock and still had the lower p99 (877 against
1,098), so the loss was per packet. Each candidate got a temporary switch. The table gives p99 in three
interleaved rounds of 2.5 s; each row differs from the second in one way. The host was disturbed during
the first round.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Releases sent at once | 1,613 | 2,113 | 1,515 |
| Releases piggybacked on other traffic ([batching.md](batching.md)) | 1,220 | 1,359 | 1,146 |
| No encryption after the handshake (to measure only) | 724 | 610 | 561 |
| Spin on `epoll_wait` itself, and yield every 16th step | 1,449 | 1,236 | 835 |
| Never suspend spinning, with a window of 2 ms | 1,081 | 925 | 1,081 |
| All three | 765 | 477 | 462 |
| `valkey` backend | 5,767 | 1,581 | 1,318 |

**Wrong guess: that 11% of the thread could be worth only 11% of the latency.** libssl and libcrypto had
that share of the samples, yet removing them halved p99. OpenSSL 3.0 looks up cipher parameters by name
for every record (`strcmp` was among the top symbols). The likely reasons for the larger effect are that
this work lies on all four legs of a round trip, and that the thread ran near saturation.

Encryption cannot go, so the options were GnuTLS for the whole connection, kernel TLS (which a host may
lack, and which would need a fallback), and keeping OpenSSL's handshake while protecting the records with
a plain AES-GCM. Only the last was built, with Nettle, which libnbd already depends on. It is 150 lines,
the bytes on the wire are unchanged, and the tests exchange records with OpenSSL in both directions.

| Commit | p50, three runs | p99, three runs | Idle round trip |
|---|---|---|---|
| 22689bd: records through Nettle | 98, 117, 116 | 387, 466, 464 | 65 to 102 |
| da9a9e9: also spin on the loop, a window of 500 µs, suspension after 16 ms lost | 88, 88, 87 | 344, 358, 342 | 18 to 19 |
| `valkey` backend, in the runs of the first row | 532, 503, 466 | 1,417, 1,302, 1,245 | 74 to 83 |

The price of spinning is one busy core per node at peak. Above that load a [second thread](send-thread.md) sends.

## Idle cost

One idle `interlock node` used 1.7% of a core (1.2 to 1.8) in a cluster of 8, and 3.4% (3.2 to 3.8) in a
cluster of 64 on the same 32 vCPUs; the disk client's share was about 0.6%. Two causes were then removed:
each heartbeat drew an acknowledgement of its own, and the transport's tick woke the node 40 times a
second. The result has not been measured again on a quiet machine.
