# Where a request of `national` spends its time

## Problem

Without a fault, `national` at a round trip of 100 µs had a p99 lock time of 8 to 9 ms. The target is 3 ms.
[The earlier entry](national-steady-state.md) estimated the stages of a request, and nobody had measured them.

## Method

8 nodes on a VM with 32 AMD EPYC vCPUs, `--round-trip-us 100 --seed 7919`, and 16 million locks unless noted. A throwaway tracer in 6c0890a1 kept a histogram
of each stage per thread, and the time of each step of each transaction. Variants were temporary switches that alternated every 134 ms within one run.

The p99 of a variant has only about 1,000 samples above it, and one stall of a few ms moves it by 20%. So variants are compared by the *booking time*, the median lock time of the bookings,
or by its 15th percentile on a contended host. Runs on different VMs differ by 40%, so only the figures of one run may be compared.

## The limit

Bookings are 3.6% of the transactions, and usually 50 to 85% of the slowest 1%. The others are mostly enquiries that wait for a booking's page. **So p99 is a typical booking**, at about the 80th percentile of bookings.

| Part | Count | ms |
|---|--:|--:|
| Requests on names that no node caches or has a delegation for. A request on the own node waits for its witness. | 20 round trips | 2.0 |
| Data pages that a cache holds in PR or EX, which take a third hop: 8 × 568 / 868 | 5.2 hops | 0.26 |
| The hottest trains' inventory. About 4% of the bookings meet another, so this moves the percentile more than the booking. | | 0.1 |
| **Limit of p99** | | **2.4** |
| Limit of the median, an enquiry: 6 round trips, less the delegated pages, and 0.9 third hops | | 0.55 |

1.25 times the limit is the 3 ms of the target. It leaves 27 µs per round trip for everything but the added delay.

## Transactions

Mean times in µs, with 6c0890a1 and one switch that changed them by 2%.

| Steps | Enquiries near the median | Bookings near p99 | Bookings in the slowest 1% |
|---|--:|--:|--:|
| The driver's delay of the start | 3 | 4 | 8 |
| Tables and catalog pages, granted locally: 6 or 40 requests | 14 | 96 | 107 |
| The transaction's own name and 4 tickets | | 1,819 | 1,890 |
| A timetable page, and 1 or 2 index pages | 592 | 907 | 1,040 |
| 4 or 8 data pages | 1,494 | 4,064 | 4,583 |
| 3 seats | | 1,075 | 1,120 |
| The inventory | | 407 | 693 |
| Total | 2,103 | 8,376 | 9,443 |

A name that nobody else uses takes 360 µs, and the contended inventory 407. **The slowest 1% are slow in every step, and hardly wait in a lock queue.**
With 64 million locks a step took 10 to 25% longer.

## One round trip

Means of one run with a p50 of 1.9 ms and a p99 of 8.1 ms. The last row is the remainder of a step of about 310 µs.

| Stage | µs per hop | Per round trip |
|---|--:|--:|
| The added delay | 50 | 100 |
| Its lateness: the delay line waits for the engine's loop. This is an error of the emulation. | 12 | 24 |
| In the send queue, from a packet's first byte | 39 | 78 |
| `send()`, which on loopback includes the receiver's TCP | 8 | 16 |
| Until the receiver's engine handles the segment: `recv()`, and parts of one or two iterations | 29 | 58 |
| The session's ring, the rest of three iterations, and the client's loop | | 35 |

An iteration takes 11 µs on average and 57 at p99. A node submits 131,000 segments a second, and sends them in 82,000 packets.

| Thread | Computing | Socket calls | Spinning | Asleep |
|---|---|---|--:|--:|
| Engine | 18% operations, 21% messages (32% with 64 million locks), 25% timers and handoffs to the other threads | 11% `recv`, 10% `epoll_wait`, 8% `send` | 7% | 0 |
| Send thread | 7% encryption and its queue | 59% `send`, 13% `recv`, 14% `poll` | 0 | 7% |
| Sessions' event loop | 18% | | 82% | 0 |
| Page cache | not measured | | nearly all | 1% |

The send thread's last figure is the time in which it was off or not measured. The engine's 25% is probably cache misses on lines that another core has written; its profile is flat.

An idle remote request takes 200 to 230 µs, and 211 with `--backend none`. Both threads sleep there, and a wake-up of a vCPU takes about 40 µs. No thread sleeps under load.
`--backend none` has a p99 of 15.3 ms, since it sends all 60 requests.

## Options

Changes of the booking time against the unchanged variant of the same run. A range covers several runs.

| Variant | Booking time | Median of all | Verdict |
|---|--:|--:|---|
| **Packets that a writer awaits are sent first, and before a read-ahead** (f60817af) | −8 to −11% | +3 to +7% | Chosen |
| **With that, other packets are held for 70 µs** (8f59f14b) | −5% more | +4% more | Chosen |
| The same for 50, 100 and 200 µs | −3 to −5%; −4 to −13%; −1% | −4 to +4%; −4 to +12%; +36% | |
| 100 µs, and all readable sockets are read before a held packet | 0 to −5% against 100 µs | −5 to +2% | Within the noise |
| A spinning engine leaves `send()` to the send thread | 0 to −4% | 0 to −5% | Chosen |
| The oldest packet may be overtaken once instead of three times | +7% | +3% | |
| Output is submitted after the operations, before the messages are handled | −1 to −2% | −1% | `ticketing` at 3 million/s was 7% slower |
| Output is submitted after each segment | −3 to +3% | −3 to +4% | The lateness falls to 6 µs, and the additional segments cost as much |
| The same, and operations run between segments | +2 to +4% | +3% | |
| No read-ahead | +16 to +18% | +14 to +18% | |
| Read-ahead only when nothing is to be sent | +6 to +9% | +4 to +11% | |
| Only the send thread reads | +2 to +33% | +6 to +31% | Iterations take 4 µs, but each packet waits behind a `send()` |
| The page cache's thread never spins | +18 to +20% | +18% | |
| `pause` in the clients' spin loops | −1% | 0 | |
| Each thread is pinned to a vCPU | −3% (separate runs) | −3% | |
| Spinning application threads make `send()` calls | −10 to −12% | −10 to −12% | Rejected, see below |
| They read ahead; they do both | −9%; −9 to −12% | −9%; −9 to −11% | Rejected |

**Why writers.** The transactions with most round trips set p99, but a master cannot tell them apart without a new field in the messages. It does know the mode. A transaction that requests
PW or EX usually holds such locks already, so its delay also delays others. About half of the packets get the priority, and wait 13 µs instead of 40. A workload whose slowest transactions
only read, beside many writers on a saturated node, loses a few percent. That case was not measured.

**Why a hold.** It cuts the packets from 97,000 to 84,000 a second, so the send thread is more often free for a writer's packet, and for reads. It applies only while one packet per submission would
saturate that thread, and a third of the packets have priority. In one run of `ticketing` at 3 million/s, p99 was 1.17 ms with neither change, 1.63 with the priority alone, and 1.18 with both.

**Why application threads do not help.** They have 1.7 idle cores per node. But a thread that is preempted, or runs a signal handler, while it owns a connection's TLS state stalls that link, and the node may be evicted.
The engine must never wait for an application thread.

Two changes in f60817af were not timed by themselves. Fields that the engine reads in each iteration no longer share a cache line with those that the send thread writes. And a send thread whose probe
finds its core shared tries again within 80 ms instead of 8 s, since a profile of a failover showed saturated nodes whose send thread was off.

## Whole runs

**The gain in p99 is not established by separate runs.** Each cell lists p99 in ms, in the order of the runs.

| Runs | 6c0890a1 | With the changes |
|---|---|---|
| 12 or 16 million locks, 1.5 to 3 s, without link-time optimization | 5.4, 6.6, 6.2, 5.6, 6.6 | 6.8, 5.2, 5.7 |
| 64 million locks, 5 s, alternating with 9c16260f | 39, 6.1, 6.7 | 281 with 1,255 refusals; 5.3; overloaded, with 42,220 refusals |
| `ticketing` at 3 million/s, in the same series | 22.5, 1.08, 1.00 | 2.04, 1.10, 0.89 |

The last two rows had a contended host. The vCPUs waited 156, 0 and 63 s in the three rounds of 6c0890a1, and 203, 9 and 23 s in those of 9c16260f. A round had further runs, so the wait of one run is unknown.
**The overloaded run is unexplained**, and three runs cannot show whether 9c16260f collapses more easily. It also has [other changes](failover-cost.md). If it does, test the shorter pause between the send thread's probes first.

## Wrong guesses

- **That the engine stays in its merging mode after a stall.** It entered that mode less than once a second.
- **That the send thread switches off.** It stayed on in the runs without a fault, and forcing it on changed nothing.
- **That more cores for the socket calls would remove most of the delay.** With them the send queue's wait fell from 46 to 7 µs, but the round trip by only 12%. The packets rose from 73,000 to 118,000 a second,
  and each costs the receiving engine.
- **That direct grants cause the 0.3 ms which protocol 8 adds to `ticketing` at 3 million/s.** They are the only difference that this workload uses, yet p99 was 1.38 ms without them and 1.18 with them, in one run.

## What stands in the way

- **The socket calls.** A round trip has two `send()` of 8 µs and two `recv()` of 3 µs. That is 22 of the 27 µs which the target leaves, before any encryption, handoff between threads, or lock.
- **Two nodes show the floor of this design.** With the same load per node and one peer, nothing waits in the send queue. A step then took 180 µs and a booking 4.4 ms. With the changes above, a writer's step on 8 nodes took 175 to 195 µs
  on the same VM, from 228.
- **No spare vCPU.** All 32 spin or work. With 6 to 35 s of steal in a run of 10 s, p99 was 19 to 880 ms, and with more the cluster collapsed.
  One such run with the throwaway switches, and 219 s of steal, reported two violations, whose kind was not printed.

So 3 ms needs a transport without the kernel, or fewer dependent requests: `@N/` names for the transaction's own five locks would save a quarter of its round trips.
