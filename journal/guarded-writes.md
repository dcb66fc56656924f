# Guarded writes, and work on millions of locks

## Problem

`DISK.WRITE` ran whatever locks its connection had. Redis libraries reconnect without an error, so the documented example could
lose its lock and then overwrite the next holder's data. A pipelined write also ran after its `LOCK` had failed.

| Option | Why not |
|---|---|
| Require any lock in a write mode | A table lock in CW would cover the row whose `LOCK` failed. |
| Refuse the rest of a pipeline after an error | The node cannot see where a pipeline ends, and it does nothing for a reconnection. |
| Name the lock's ID | A pipeline does not know it yet. |
| Name the resource (chosen) | |

A conversion counts from its request: a down-conversion takes effect at once, and one from CW to PR can be granted while the
write is in flight.

## Finding the lock by name

A hash table of all locks had cost 27% of the server's time ([figures](node-socket.md#the-table-of-locks)), and most locks guard no
write. So a grant only moves the lock to the back of its connection's list, and a write indexes the locks that it finds there,
512 per time slice. The index is a tree, which has no rehash. The name makes each record 64 bytes instead of 32. A 64-bit hash
would have been smaller, but a guard should not be right only with high probability.

## Slices

`UNLOCKALL` of 3.9 million `NOTXN` locks delayed another connection's `PING` by 2.8 s. The same loop ran for `TXN.END`, a close
and a fence, which also searched all locks for pending requests. Each now handles 512 locks per time slice, with at most 2,048
releases unacknowledged, so that they fill neither the links nor the event queue. The longest delay is now 0.01 s, in one run
on a busy machine. A slice of commands also ends after 128 KiB of input or output, since 256 commands can be large.
