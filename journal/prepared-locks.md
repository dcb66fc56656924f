# Persistent locks: one log, one keeper

Supersedes the replicated registry of version 0.3. [The lock log](../docs/reference/lock-log.md) has the storage format,
and [orphans.md](../docs/internals/orphans.md) the invariants.

## Problem

After SIGKILL of every process, a prepared transaction's record was on the disk but its locks were gone. Every member had a copy of
every persistent lock, and nothing else had. That cost 1,300 bytes per lock, and a joiner had no lease until it had copied all: with
2.2 million, a rejoin stalled unrelated requests for 4.3 s. To protect the last copy, membership had four flags and three partition
rules, and a process kept a saved registry across its own fence. REC-45 and NODE-41 were holes in those.

## Who writes the log

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| A log per shard, written by its master | A prepare of 10 locks is up to 10 writes on different nodes, and needs a commit protocol to be atomic. Shards move at each demotion, without a fence. |
| A log per holder | An adoption spans two logs. A crash between the writes leaves two copies, so tombstones return. |
| A partition per node on which the transaction began | A prepare needs no network hop, and a crash reloads 1/N. But a rejoining node needs a partition back from a live writer, and only a fence proves that a writer's last write has landed. So the record would have to assign partitions. An adoption by name, a recovery handler's check for ambiguity and the uniqueness of a global ID would each become a query of all writers, followed by a conditional claim. |
| **One log, written by the oldest member** | Chosen. |

The oldest member changes only when it departs, and every departure is fenced. So the writer is a pure function of the view, there is
no handover between live nodes, and a join moves nothing. Every decision about a persistent lock is made in one table, in one order.
One writer also makes the best group commit: N writers would compete for the same device's syncs.

The costs: one more round trip per prepare, which is small beside a sync. The keeper has the memory of the whole table. And when the
keeper fails, *persistent* requests of all nodes wait for its eviction, its lease and the load of the log. A pause of the keeper delays
them too, as a pause of any member did before. Plain requests never wait for the keeper.

## How masters know an orphan

| Option | Why not |
|---|---|
| Masters read the log | Each demotion would read all of it, beside a live writer. |
| A second master lock for every persistent lock | A conversion would conflict with its own copy. |
| The last holder's node keeps the orphan, as in 0.3 | An adoption or purge involves three nodes. If the keeper dies between the log's write and its message to that node, a lock leaks, so keepers would need to reconcile. |
| **The keeper has an ordinary lock, the guard** | Chosen. Rebuilds, witnesses, retention, value blocks and the operator's listings need no new code. A guard ends where the decision is made, and dies with that decider. |

A guard is not an inheritance: it needs no record in the log, no barrier and no tombstone. A departure ends only once its locks have guards, so
retained locks and frozen names cover the gap. A restored record may list no incarnation, so its first joiner adds an empty departure.

## Details that the first sketch had wrong

- **Repeating a request by its content is not idempotent.** "Hold, then orphan", repeated to the next keeper after another node has adopted and
  released the lock, creates it again. So the log has each member's last request number.
- **A lock ID cannot identify a lock in the log.** Its generation wraps after 2^25 locks, and an orphan no longer occupies its slot.
- **A prepare cannot write the log and tell the masters in parallel.** If only the write survives, a master ends a read lock with its holder's lease,
  grants a writer, and the transaction then appears as prepared. So the masters go first.
- **An adoption must end the guard before its delivery.** Otherwise a try-conversion can conflict with the guard, and a guard can restore a stale value
  at a new master. That was the cause of REC-39. So an adoption that is cancelled after its commit leaves an orphan itself.
- **A guard may end the last holder's lock only once the orphan is durable.** Otherwise the next keeper takes the lock for held, and nothing covers it.
- **The end of a prepared transaction reaches the masters only after the log.** A per-lock release still goes to both at once, because programs rely
  on a later request of the same node seeing it.
- **A plain adoption beside a persistent lock must be in the log.** The orphan gets its guard at once. If the handler's node then fails, only the log can tell
  the next handler's adoption from one that would bypass the orphan (REC-30).
- **A handler may know nothing of a prepared transaction.** One that adopted or released each retained name ended it, or a part of it. A name no longer selects such a lock.
  The first fix still let a handler that had joined the transaction replace it, and that handle's destructor then released it. No handler's adoption replaces one now.
- **A guard proves nothing about other locks.** A new master drops a witness record that conflicts with a member's lock, as outdated. A guard is granted
  beside any lock, so it does not count.
- **A recovery may wait only for its own member's changes.** It first waited for the whole log, so a full file system blocked plain locks after any failure.

## Cold start

Guards cost the keeper about 2 µs each, so 2 million take 4 s after the load of the log. Three ways to grant earlier were compared. A Bloom filter of
the logged names needs megabytes per master, and a second path for its false positives. Guarding shard by shard leaves the last shard as late as before.
The chosen *guard demand* asks the keeper about exactly the names that requests await, as a restore demand asks the members. It costs each
such request one round trip behind the guards in flight.

## Measurements

A release build, 4 embedded nodes on 5 CPUs of a loaded host, and 2 million persistent EX locks in transactions of 10. Each node requests a new name every
2 ms. Version 0.3.2 was measured with 3 nodes and 2.2 million locks in transactions of 500. Each number is from one run.

| | 0.3.2 | Now |
|---|--:|--:|
| Process memory per lock, bytes | 1,329 | 531 |
| The same after a cold start, as orphans | lost | 424 |
| Crash of a node: its recovery, s | 7.7 | 2.1 |
| Crash: longest unrelated request, ms | 460 | 132 |
| Rejoin: longest unrelated request, ms | 4,290 | 13 |
| Cold start: first grant, s | lost | 2.5 |

On a quiet host with 8 nodes, [three runs](measurements-features.md#prepared-transactions) met every target but memory. So the 132 ms above, and waits of up to 2.4 s
on 3 CPUs at `-O1`, were probably a shortage of CPU. The keeper's crash took 2.0 to 2.1 s to recover, and a cold start's rebuild 4.6 to 5.3 s.

Plain locks are as fast as before. These are 10b1764 and 089eeda8, alternating, with `ticketing --seed 7919 --names hashed --duration 4`:

| | 10b1764 | 089eeda8 |
|---|---|---|
| p99 lock time at peak, µs | 506, 459, 627 | 483, 494, 541 |
| The same at 3 million requests/s on 20 million resources | 1,343, 1,393, 1,122 | 1,303, 1,343, 1,458 |
| Longest conflict-free wait after a crash at peak, ms | 36, 38, 34 | 32, 33, 36 |

## What it does not fix

`src/core` did not shrink. About 1,900 lines of registry, snapshots and inheritance are gone, but the log has 2,300, and the keeper and the prepare calls 2,100.

The target of 400 bytes per lock is missed: the keeper's table adds about 125 to what a plain lock costs. The keeper has all orphans, and recovers them alone.

REC-38 is a limit of the membership record, which has no room for a 321st departure; see [its entry](bugs/rec-38-full-record.md). The log changes nothing there.
