# Dense deadlocks, the job thread, and the victim cost

## Problem

40,000 transactions each requested 2, 3 or 4 of 300 rows at once. At commit abe284a the last victim came
after 6, 14 and 20 s. The code showed three causes. Each victim had its own long cycle to confirm. A victim
whose cycle needed another victim's requested mode was left to a later round, which in such a graph is the
usual case. And all of it ran in slices on the thread that serves requests.

Unless marked otherwise, figures are from 3 runs on an otherwise idle 32-core AMD EPYC virtual machine.

## Decisions

**Confirm first, select afterwards.** Every lock in a strongly connected component is confirmed once, and
selection runs on the confirmed locks. So the messages are linear, and no victim needs an explicit cycle. The
price is that selection now lies between the confirmation and the cancel, and that concurrent rounds exclude
each other by component instead of by cycle.

**Add whole transactions, the most expensive first.** A victim's requested-mode edges then vanish before any
other transaction can depend on them. Within a transaction, the request that the others reach goes first. With
EX alone that order is acyclic and one round suffices. The mixed PR and EX case below takes more rounds.

**A job is a `std::packaged_task` that the engine polls** every 250 µs. A completion callback would have needed
a wake-up path in every driver. The simulator runs each job at a seeded later instant.

Considered and not built:

- One depth-first search that cancels each request with an edge to the stack. It is linear and its victims are
  minimal, but it cannot honor the victim cost.
- Offline incremental components, in O(m log n). The victims are not minimal, and their cancels need an order.

So selection is not linear: it is one pass over the survivors per 1,023 requests. I found no linear method that
is both minimal and ordered by cost. [A topological order](deadlock-selection.md) has since replaced the passes.

## Results, at commit 309f181

Two real nodes, with 40,000 transactions on one of them, and 300 rows:

| Rows per transaction | Last victim, s | Victims |
|---|---|---|
| 2 | 0.36, 0.55, 0.60 | 37,500 |
| 3 | 0.53, 0.58, 0.67 | 76,000 |
| 4 | 0.65, 0.79, 0.85 | 115,600 |
| 10 | 1.16, 1.16, 1.28 | 355,000 |

The jobs alone, for 400,000 waits (`job_ms` of `deadlock_benchmark`, median):

| Transactions | Requests each | Rows | Time, s |
|---|---|---|---|
| 40,000 | 10 | 300 | 0.90 |
| 40,000 | 10 | 10,000 | 1.9 |
| 40,000 | 10 | 100,000 | 2.1 |
| 400 | 1,000 | 10,000 | 2.0 |
| 40,000 | 10, in PR or EX | 300 | 2.6 |
| 400,000 | 1, and 3 holds | 400,000 | 5.2 |

With the messages added, all but the first miss the 2 s bound. The scan of the survivors was the largest part of
their profiles. The old and the new selector take equally many victims from 20,000 and 40,000 random waits:
3,419 and 7,076.

Four changes followed the profile: a scan in the previous postorder instead of a new search, a test for a common
request that stops at the first cycle, no terminal for redundant queue edges, and no closure over the batch for a
request that is already a victim. They were compared only on a busy machine, where equal runs differed by a factor
of 2, so I have no gain for each by itself. The same noise hid any effect of huge pages and of 2,048 terminals, and I kept neither.

## Other transactions during 5,000 cycles

I guessed that the graph work caused their p99 in the 100 ms after the closing. It did not. With the job thread the
longest resolution fell from 283 to 155 ms, and that p99 was 5.8 to 13.8 ms against 4.9 to 15.3 ms. So I added paced
cancels, and switched parts off in `scripts/benchmark targets/many-cycles/interlock`:

| Load control | The gate's suspension per chained wait | Paced cancels | p99 after the closing, ms |
|---|---|---|---|
| on | on | on | 8.3, 12.4, 17.4 |
| off | on | on | 5.8, 8.1, 11.5 |
| on | off | on | 4.4, 4.9, 5.7 |
| off | off | on | 3.6, 4.0, 5.7 |
| off | off | off | 4.5, 5.5, 6.1 |

The p99 of the whole run was 0.7 to 1.1 ms. The suspension is the largest cause. The gain of pacing is within the
spread. The remainder is unexplained; the 5,000 closing requests are themselves a burst.

## Shorter pauses between successive deadlocks

Under contention each rollback closes the next cycle. My first version shortened the pause after every victim, and
two tests of an isolated deadlock failed, one on its message volume. Now it needs two victims within two rounds. In
`targets/deadlocks/interlock`, the p99 resolution fell from 12.1 to 4.6 ms, and the p99 lock time was 0.64 to 0.86 ms
against 0.72 to 0.80 ms. That compares abe284a with 309f181, which has other changes too.

## The cost decides first

A transaction that always converted second lost on every retry, because that rule outranked the cost. The rule for
a request on all overlapping cycles starves a transaction in the same way, so the cost now outranks both. The price
is that two cheap requests can be cancelled where one expensive one would do.

## What the brute-force model found

- The requested mode of a survivor can close a cycle through another survivor of its transaction. Later victims then
  depended on a request that the next round cancels. Such a transaction now leaves the graph until that round.
- A dense deadlock of only 300 requests fitted the step limit of the older method. It took several rounds, and 21
  victims were redundant in the end. A component whose victims depend on each other now goes to bulk selection.

Victims are minimal within a round. A later round's victim can still make an earlier one redundant in hindsight.
