# Rings between the engine and the send thread

## Problem

Without a fault, `national` at a round trip of 100 µs had a p99 of 6.3 to 7.0 ms, against [a limit of 2.4](national-steady-latency.md#the-limit) and an aim of 4.8.
That entry left 25% of the engine's time in "timers and handoffs", and guessed at cache misses.

## Method

8 nodes on VMs with 32 AMD EPYC vCPUs, `--seed 7919`, and 4 or 16 million locks. Variants were temporary switches that alternated every 67 ms within one run, and are compared by the
*booking time*, the median lock time of the bookings. Temporary counters timed each stage. The same code takes 4.0 ms on a *fast* host and 5.7 to 6.3 on a *slow* one, and one host changes between the two within minutes.

## What the hardware needs

**A cache line takes 230 ns from one vCPU to another,** in 5 of 6 pairs, and 50 ns in the rest. The guest is not told which. So the cost of a handoff is its number of dependent lines,
and an atomic read-modify-write waits for all earlier stores to such lines. `pthread_mutex_trylock` and `unlock` were 8% of the engine.

A test program had 8 processes send 83,000 packets of 128 bytes a second each, to random peers, with no lock and no TLS. Times in µs:

| Sockets | `send` | `recv` | Poll | One way |
|---|--:|--:|--:|--:|
| TCP with epoll, one thread | 4.4 | 1.7 | 0.4 | 7.7 |
| The same with edge-triggered epoll; with `poll` | 4.6; 4.5 | 1.8; 2.0 | 0.5; 0.7 | 8.3; 8.8 |
| One thread sends and another receives | 5.6 | 2.4 | 0.8 | 9.0 |
| One connection for each direction | 4.3 | 4.1 | 0.6 | 11.9 |
| UDP, one receiving socket | 3.4 | 0.7 | 0 | 4.6 |
| The first row on a slow host, beside 24 spinning threads | 6.0 | 2.7 | 0.7 | 12.4 |

## Where one hop goes

Per node, with the rings and the chosen policy. The fast host's column is from the policy "the engine always polls too".

| Stage | Thousand a second | Fast host, µs | Slow host, µs |
|---|--:|--:|--:|
| The lateness of the emulated delay, which waits for the engine's loop | 160 | 5.4 | 8.0 |
| From a packet's first byte to its `send`, with priority; without | 40; 35 | 27; 79 | 44; 90 |
| Encryption and `send` | 75 | 6.7 | 9.5 |
| `recv` and decryption | 80 to 95 | 2.8 | 4.0 |
| A segment, from its submission to its delivery | 160 | 61 | 86 |
| An iteration of the engine | 125 to 150 | 6.1 | 8.3 |

A packet with priority often begins with held bytes, so the writer's own wait is shorter. A booking has about 45 hops, and exceeds its limit by 35 µs per hop on the fast host and 73 on the slow one.
**On the slow host both threads are saturated:** the send thread spends 70% in `send` and 18% in `recv`, and the engine 47% in messages, 32% in operations and 17% in its output.

## Options

Changes of the booking time against the previous row, within one run. A range covers several runs.

| Variant | Booking time | Verdict |
|---|--:|---|
| Rings in place of the mutexes, and the engine polls the sockets in each iteration | none (separate runs) | Chosen, for the next two |
| **A busy engine leaves the reads to the send thread, and an idle one reads itself** | −1 to −6% | Chosen |
| **That thread reads before it sends packets without priority** | −5 to +2% | Chosen |
| Every request of a transaction that has requested PW or EX has priority | −1 to −4% | Not on main: it needs a flag in the protocol |

| Other variants | Booking time |
|---|--:|
| Only the send thread reads | +1 to +9% |
| Only the engine reads | +14 to +16% |
| Packets without priority are held for 0, 140 and 220 µs instead of 70 | +5 to +20%; −3 to +1%; +2 to +4%. The median of all rises by 10% at 140. |
| The oldest packet may be overtaken 9 times instead of 3 | −2%, in one run |
| The engine yields every 200 idle steps instead of 8 | −2 to +1% |
| 16 or 64 `pause` instructions in each step of a client's spin; in the send thread's | 0 to +5% |

In separate runs on a slow host, alternating with 52cf636e, p99 was 5.8 to 8.1 ms in nine runs without the rings (median 7.0). With the rings and the first row's policy it was 6.3, 7.2 and 7.9,
and with all four rows 5.5, 6.5 and 7.1. **The ranges overlap, so only the comparisons within one run show a gain.**

## Design

Each connection has a ring of 64 KiB in each direction. The engine's submission is a copy and three plain stores. The send thread scans the connections' counters, so the queue's mutex stays in its cache.

- A submission can cross the thread's stop. The engine therefore empties the queue itself before it sleeps, and after each iteration in which the thread does not run.
- The engine does not sleep while the thread is between a `recv` and its ring. Each side writes its flag and then reads the other's.
- A busy engine polls its other descriptors every 50 µs, and the peers' sockets every millisecond. That bounds the wait of input that the thread does not read, and gives the merge after a stall all sockets.

**Cost:** 128 KiB per peer, once the rings have been used. With 64 nodes that is 8 MiB.

## Wrong guesses

- **That the mutexes were the delay.** The engine's iterations fell from 6 to 3.3 µs when it made no socket call, and bookings were no faster: the reads then waited in the send thread.
- **That spinning threads slow their sibling hyperthreads.** `pause` made the test program's calls 14% cheaper, and changed nothing in a node.
- **That one connection per direction keeps each socket in one core's cache.** Its acknowledgements cost more than that saves.
- **That latency follows the load.** On a fast host with `--regions 16`, 3.4 million requests/s had a median of 1.65 ms, against 1.3 at 1.5 million. A hop waits for one pass over the peers, whatever each packet carries.

## What stands in the way

- **The kernel's TCP.** One packet costs 10 to 14 µs of the two threads. 23% of the data packets also cause a pure acknowledgement, which is 45% of the time in `recv`.
  UDP would save 38% of a packet's cost, and by estimate 14% of a booking. It needs its own congestion control and retransmission, and another open port.
- **No spare vCPU.** All 32 spin or work. With a few more runnable threads on the host, even at idle priority, the nodes stop spinning and their send threads stop, and the median rose to 7 to 50 ms, with and without the rings.
