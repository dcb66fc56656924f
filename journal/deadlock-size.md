# 200,000 deadlocks at once

## Problem

`interlock bench --workload many-cycles --deadlock-size 200000` on 8 nodes must break each cycle within 2 s, and keep the p99 of the `ticketing` transactions
beside it under 10 ms. **The first is met in two of three runs on an overloaded host, and the second is missed.** All runs here had 16 CPUs of a host that was also compiling, with a load
average of 30 to 170, so each figure is an upper bound. None was repeated on an idle host.

## Profile

A temporary patch traced each round's phases, each iteration of the engines and each transaction. One group of cycles took 3.0 and 3.3 s, and three groups up to 11 s.

| Step, for 750,000 reported locks | ms | Cause |
|---|--:|---|
| A first round, inside the burst | 650 | It found 7% of the cycles. |
| Waits and holds | 300 | Each of 8 nodes searched a tree for each of 400,000 transactions. |
| Three jobs | 1,620 | Tables of about 400 MB, beyond every cache. A third of the samples cleared pages. |
| Confirmation, cancels | 490 | They ran after the jobs, and not beside them. |

- **Wrong guess: that the analysis ran on the engine thread.** It was a job already. Unrelated transactions waited 2.7 s because their own conversion deadlocks waited for the large round, and blocked hot seats.
- The trees of `WaitIndex` had about a third of the engines' samples during the closing requests. The reporters listed all waits in one step.
- A starved cluster multiplied the work: up to four large rounds ran at once, since every member counted as late.

## Roofline

The reports are about 50 MB, or 35 ms through TLS. A hash probe per transaction and per name, with prefetching, is about 50 ms, and a graph in the cache about 0.3 µs per lock, or 250 ms.
A victim's rollback and the survivor's commit took 12 µs of engine time, or 300 ms on 8 engines. So a pipeline needs about 0.5 s after the last closing request, which takes 150 ms to queue.

For the p99, each node's one application thread submits 25,000 closing requests at one instant, on the queue that the unrelated transactions use too. A p99 of 10 ms permits 25 ms of delay in
each 2.5 s, or 1 µs per closing request, and one costs at least 4. The start of a group, 50,000 transactions per thread at one instant, alone gave a p99 of 60 to 100 ms for 200 ms, with no wait in the cluster.
No change to detection can remove either. The workload needs a thread of its own for the cycles, and the engine a smaller share per session and iteration. Neither is built.

## Changes

1. **Parts.** A union-find over hashes divides the reports by connected component. The parts' jobs, confirmations and cancels overlap, and an unconfirmed lock rebuilds only its part's graph.
2. **All holds at once,** if a member has no more blocking locks than the cluster has waits.
3. **Bitmaps and hash indexes** replace the trees of `WaitIndex`. Reporters scan them in prefetched batches of 64.
4. **Focused rounds** resolve new cycles beside a long round. They follow the waits forward until no new name appears, so they see whole strongly connected components. A partial view caused [DL-3](bugs/dl-3-second-victim.md).
5. **Cancels are paced** at 128 a millisecond per node, by schedule, so a slow loop keeps the rate.
6. **A large round is stalled** after 200 ms of silence, or 430 ms in which no member finishes.
7. **A burst postpones the round,** by up to 0.3 s.

| Code; two groups per run, all names checked | Longest cycle, s | Unrelated p99 |
|---|---|---|
| Before, one group | 3.0 | 2.7 s |
| Before, three groups | 11.0 | over 1% aborted |
| 1 to 5, at a load average of 170 | 9.9 | over 1% aborted |
| 1 to 6 | 2.07 | over 1% aborted |
| 1 to 7, with focused rounds also during the burst | 1.52, 1.59, **2.30** | 447 ms, 625 ms, over 1% aborted |

The third run of the last row had two demotions, and 9,213 violations while its cycles exceeded 2 s. The others had none.

The changes were not measured apart, but the traces show their steps. Change 2: the holds take 60 to 100 ms instead of 170. Change 1: from the last report to the last cancel takes 0.9 to 1.15 s instead of 2.1 s, of which
the division takes 130 to 230 ms and the one job thread most of the rest. Change 4: the longest committed transaction took 0.5 and 1.0 s in the two better runs, instead of over 3 s. Change 7: a round of 550 to 600 ms that found no victim is gone.

## Failed attempts

- **Focused rounds beside every divided round** took the victims of [thrashing](bugs/dl-17-refusal-tail.md) without seeing the chains behind them, and sent no notice: 510 late refusals. They now need 32,768 locks, and stop after such a round.
- **Focused rounds during a burst** start from the burst's own waits, and repeated the work of the round that follows.
- **Two jobs at a time and one task per slice** took 2.5 s on a resolver that runs once in 90 ms. The job limit now grows with the delay between slices, and a slice runs several small tasks.

## Not built

- **Several resolvers.** A cycle's component is unknown until its edges have been joined, so a division between nodes needs a distributed join and several round trips of label propagation.
- **Several job threads.** The parts are independent, so an executor with more threads could shorten the largest remaining step. It was not measurable without idle CPUs.

## Epochs

By reading the code, an epoch costs detection one pass over the 64 node IDs and one round. That round reads the waits and the blocking locks, and no other lock.
