# Lockspaces

## Problem

Two applications on one cluster shared one set of names and one set of limits. With `max_lock_count` at 250,000, one report took every
lock of a node, and ticketing there fell from 200 commits/s to 0. A flood of requests doubled the commit latency. The second
application could also overwrite the disk under an unrelated lock.

## The design

**A lockspace is a property of one client of the dispatcher. It becomes part of a name at one boundary, `OperationExecutor`.**
Directories, masters, witnesses, deadlock detection, recovery and the lock log see opaque names, as before. No lock message and no
record has a new field. Whoever needs a lock's lockspace reads it from the end of the name.

| Concern | Owner |
|---|---|
| Definitions | The membership record, which is durable, ordered, and read by every joiner |
| Names and global IDs | `LockspaceTable::qualify_name()` |
| Quotas, request windows, thrashing periods, counters | The requester, with one instance for each lockspace |
| Permissions and the fair share | The dispatcher |
| What a client reads: capacities, the thrashing flag, hot names | One `NodePage` for each lockspace, so the client library has no lockspace logic |
| The socket | One client for each lockspace. A connection selects one, and every command uses it. |

## Names

The default lockspace has every string of 1 to 255 bytes. These must keep their internal form, because 0.4.0 nodes and stored
orphans use it. So no short internal name is free.

| Option | Verdict |
|---|---|
| A lockspace field beside each name | It changes about 20 messages, every index and the lock log, and the 64-byte lock record has no spare bit. |
| A reserved prefix that the default lockspace may not use | It breaks programs with binary names. |
| Pad other lockspaces' names to over 255 bytes | Exact and stateless, but a lock takes about 660 bytes instead of 140, and each request carries 258. |
| A constant marker, with an escape for default names that contain it | A program can hold such a name during the upgrade, in its unescaped form. A later request would then not see that lock. |
| **A random marker that is drawn with the first definition, with the same escape** | Chosen |

A tag is the marker's 11 bytes and the lockspace's ID. The default lockspace has ID 0, and omits its tag unless the name itself ends with a
tag. The mapping is therefore injective, also for a client that has learned the marker. What remains is a lock that is held while the
marker is drawn, and ends with its 80 random bits: 5 × 10^-17 for 64 million locks, once in a cluster's life.

The tag is a suffix, so `@N/` placement and prefix filters need no change. Its first byte is 0, so it cannot complete an `@N/`.

**Wrong guess: that a new lockspace needs a new epoch,** so that no member sees a name before its lockspace. An epoch gives no such barrier, since
a paused member may lag behind a grant. The order comes from the connections: a member announces each record before its next message. So
no change of a lockspace starts a rebuild.

## Recovery handlers

A dead node has one recovery, but its retained locks belong to several applications.

| Option | Verdict |
|---|---|
| The default lockspace's handler sees every lock | It lists names without permission, and cannot repair another application's data. |
| One recovery for each lockspace | The membership record would need a state for each pair of a departed node and a lockspace. |
| **One recovery, which completes when each awaited lockspace's handler has** | Chosen. The protocol is unchanged. A handler can release its own locks early. |

## Checks

The simulator's seeds from 7,000,000,000 create lockspaces and change their quotas during faults. The model keys its locks by lockspace
and name with a tag of its own, so a collision or a leak in the engine's names is a violation of an existing promise.
