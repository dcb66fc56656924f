# No request waits for a scan

## Problem

With 64 million locks on 8 nodes, a crash gave conflict-free waits of 2 to 3 s and 300,000 aborted transactions. Each epoch did this before,
or between, the grants that it delayed:

| Work per node | Size at the target |
|---|--:|
| Index the failed master's witness records by name, in one step | 100,000 records |
| Hash every resource, to find those that register | 8 million |
| Scan every lock, to index the lost ones by name | 8 million |
| Restore the lost locks, before the recovery could start | 1 million sent, 1 million received |
| Visit every restricted resource, at each report | 1 million, up to 16 times |
| Scan every master lock for the departed owner's, at its departure, expiry and recovery | 8 million each |
| Send every witness record again | 700,000 |

## Roofline

A survivor restores 1 million locks and receives as many: about 60 MB each way, and 1 µs per lock for both sides together, which is mostly cache misses.
So the restoration takes a second of a whole engine, and even one scan takes 80 ms. The limit for a conflict-free request is 50 ms. No faster scan can meet that,
so requests must not wait for one. What they need is small: an eighth of 1.5 million requests a second name a lost resource.

## Options

| Option | Verdict |
|---|---|
| Restore a whole shard at its first request | Not built. All 512 lost shards are requested within 3 ms. |
| A pool and an epoch per shard | Not built. It gives iteration by shard, but a request needs one name, and 4,096 pools waste a page each. |
| **Decide per name, from state per shard and per incarnation** | Chosen. [Takeover](../docs/internals/takeover.md) has the rules. |
| A standby master that follows each shard | Not built; see below. |

The parts of the chosen design:

- A demand uses the requester's permanent index by name. Demoted members answer demands too, after the serving ones.
- A recovery starts when the lease has expired. It used to wait for every report, but only the handler's list needs them.
- The master calls recovery before each request on a resource. Restrictions and departed owners' locks are then brought up to date for that resource alone.
- Only *displaced* resources register: a bit per resource replaces the scan.
- Unanswered releases and restores have a bit per lock, since no request leads to them. The scan used to find them.
- Witness records are indexed by name as they arrive, so an erasure now carries its name. They outlast an epoch, but the *trust* in them does not:
  one message per witness renews it. That keeps the old safety argument, and lets a master release its waiting answers at each new epoch.
- The separate stage for NL locks is gone, and so is the early restoration of waiting transactions' locks. Demands cover both.

## Measurements

`national` with `--round-trip-us 100`, 5 nodes on 16 vCPUs, 20 million locks, 500,000 requests/s and one crash. That loses 800,000 locks per survivor.
These are single runs on a shared host. The steady p99 was 6 to 9 ms. No run had a violation.

| Background work | Longest conflict-free wait, ms | p99 after the first second, ms | Rebuild, s |
|---|--:|--:|--:|
| None at all, as an experiment | 39 | 7 | never ends |
| 50 locks per 125 µs, two slices if late | 80 | 25 to 150, for 1.5 s | 5.9 |
| The same, second run | 3,325 | 3,000; two more demotions, 875 aborts | 7.1 |
| 50 locks per 300 µs | 42 | 10 to 15 | 6.3 |
| 65 locks, after the answers to the previous batch | 55 | 12 to 150 | 8.5 |
| 33 locks likewise, once per 3 loop iterations | 53 | 9 to 16 | 11.8 |
| **The same, once per 8 iterations** | 56 | 9 to 19 | 11.9 |

The first row is the floor of this design, and shows that demands are cheap: p99 was back after 0.4 s. In the last two rows it took 1.0 and 0.7 s, and each had
two or three later intervals of 100 ms with a p99 of 20 to 36 ms. The parts above landed together, so only the pacing was measured by itself.

Two crashes at once, at 400,000 requests/s on an overloaded host, gave a conflict-free wait of 324 ms, which is the lease, and no refusal. p99 was back after 1.2 s, but rose
to 120 to 220 ms again from 3.3 s until the run ended at 4 s. That was not traced.

## Wrong guesses

- **A fixed share of the CPU is enough.** At full size, 128 locks per 250 µs kept p99 at 1 to 7 s throughout the rebuild, with 157,000 refusals. The hottest
  train forms a convoy once a remote request takes about 0.5 ms, so the length of a loop iteration matters, and not the share. A pacer that catches up
  when it is late does the opposite of what is needed.
- **The sender can pace the work.** A master receives from every other node. Only waiting for its answers slows the senders when it lacks time.
- **Restores are bound by cache misses.** A tenth of each engine was TLB shootdowns: a new pool page was read before it was written. Chunks are now populated.
- **A shard whose witness stays is complete at once.** Not if its owner holds a lock on a name that was assigned to the failed node. Those names are restored first.
- **Witnesses can stay active through an epoch without other changes.** An `UnbindMessage` then overtook an answer that waited for its witness, in 2% of the seeds.
- **A slow rebuild harms nobody.** Adoptions, guards and queries waited for its end, and fail after 8.5 s. They now demand their name. The recovery handler's
  list still needs the whole restoration, so it switches the pacing off.

## A standby master

It was not built, and its cost is derived from the counts of the runs above, not measured.

A standby needs every grant, conversion and release of its master, where a witness gets only the master's own locks. Those were 0.8 witness messages per request
of 3.3 in all, on 5 nodes, in a run with a crash. A standby would add about two records per request that reaches a master, without acknowledgements, to send threads
that are [already saturated](national-steady-state.md). It would also repeat the master's lock, resource and index entry, over 70 bytes of the 200 that a lock may take.

It gains little. It follows asynchronously, so a requested name still needs the round trip to the survivors, which is all that it costs now. It would spare the
background restoration, but would then copy the same shards to their next standby, and a second copy for the shards whose standby failed.

## Costs and what remains

- A busy cluster's rebuild lasts longer. Until it ends, the shards that moved or got a new witness freeze if their master fails too. The others do not.
- A witness record has 48 bytes and a slot of an index, instead of 32 and a slot.
- Registration grows with the number of assigned resources, and the first confirmation of the witnesses with the directory's entries.
- Each demand first indexes the young locks, which takes 3 to 6% of the engine. Once per epoch would suffice, since a younger lock cannot be lost.
- Most of the remaining wait is probably the detection of the failure, whose threshold is at least 25 ms.
