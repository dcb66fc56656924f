# Stock Redis libraries, with their default settings

## Problem

The manual told users to turn reconnection off, and to avoid `MULTI`. A test of four libraries with their defaults found four faults: a lost lock with no
error (API-56), an error after a write (API-57), repeated fencing tokens (API-58), and a connection that never worked again (API-59).

## A repeat after a read timeout (API-56)

[session-scopes.md](session-scopes.md) has replaced this design.

redis-rb waits 5 s for a reply, closes the connection, opens another and repeats the command. The close releases the earlier locks, and the repeat succeeds.

| Option | Result |
|---|---|
| End each wait before 5 s | Not built. The next library has another timeout, and a slow `DISK.READ` has the same effect. |
| Keep the locks, and pass them to the new connection | Not built. A dead client's locks would linger, and a wrong match would give them to another thread. |
| Refuse the next connection of the process | Not built. That is often another thread's, and the real repeat then passes. |
| Refuse the same bytes from a newer connection of that process, if it has fewer locks (chosen) | A program that repeats its whole transaction has as many locks again, and passes. |

Three things were wrong at first.

- **"Newer" was measured when the close was handled.** The successor is usually accepted in the same iteration, so it counted as older, and redis-rb passed. The server now
  records that at the hang-up, and polls once more between an accept and the first command.
- **Any unanswered command counted.** The random socket test closes 600 connections with a pipeline in flight, and a later connection drew the same `DISK.READ`. A read timeout takes time,
  so a command now counts only after 90 ms, or if the node has terminated the connection.
- **That rule hid a paused node,** which reads the command only after the client has given up. So any command counts just after a stall of the event loop, and a fenced connection remembers its number of locks.

Threads that wait for one row time out together, and their repeats are equal. If one without locks took the only record, the other would pass. So every such close is counted, and each of those repeats is refused.

`CLIENT KILL` or the idle timeout between two commands had the same effect: redis-rb's next write failed, and it repeated a command that the node had never seen. So the node now shuts down only
its sending side. The client reads the end of the connection as before, but its next command arrives, and is recorded. Keeping the connection open to reply with an error was rejected, since a client that only reads would never learn of the termination.

**Limit.** A library that watches an idle socket, as those of JavaScript do, reconnects before it sends anything, and a restarted node knows nothing at all. The new connection is then byte for byte that of a new client,
so no server can refuse one and serve the other. [Guarded writes](guarded-writes.md) protect the disk there.

## `MULTI` (API-57)

`MULTI` was an unknown command, so the commands behind it ran, and `EXEC` failed. Refusing all of them would be safe, but redis-py's default pipeline would never work.

The queued commands stay in the connection's input, and `EXEC` only writes the header of an array. So they run through the usual pipeline, with its prefetches and time slices, and nothing is copied.
A push would corrupt the array, so it waits in a second buffer. Meanwhile an empty output does not prove that the client has read a grant.

## Integers (API-58)

A token has the epoch in its upper 26 bits, so a few restores take it beyond 2^53.

| Option | Result |
|---|---|
| Tokens of 53 bits | Not built. Tokens that are in use would exceed all later ones. |
| Always a string | Not built. Each existing program would get another type at once, and many would compare strings without an error. |
| RESP3's big number | These libraries speak RESP2 by default. |
| A string only from 2^53 on (chosen) | It is decided in `RespWriter::write_integer`, so it covers every command, also a future one. The type can change in production, so the manual says to convert. |

Lock IDs have 53 bits, transaction IDs are strings, and incarnations have 32 bits. The socket's fuzzer checks every integer reply.

## A fence of a connection without locks (API-59)

Such a connection has lost nothing, and a library never reconnects after an error reply. It now works again, with three exceptions.

- After `DISK.UNGUARDED` it stays fenced, because its writes may rely on another connection's locks. That includes the Python client.
- If it has used its transaction, as by `TXN.JOIN`, it gets `FENCED` once. Its next lock would otherwise have another ID.
- So it does if a command had arrived before the fence. The first version ran that command after the rejoin, and
  `test_paused_holder_cannot_write_read_or_grant_after_its_eviction` failed.

## Cost

Each command is hashed, up to 510 bytes of it. `redis-benchmark` with 50 connections and try-locks, two nodes, all on four CPUs of a busy host, alternately:

| Thousand requests per second | 10b1764 | bf32402e |
|---|---|---|
| No pipeline | 70, 82, 97 | 68, 92, 80 |
| Pipelines of 64 | 215, 340, 375 | 323, 433, 395 |

The noise exceeds the difference. An accept costs one more `epoll_wait`, and a fence one `ioctl` per connection.
