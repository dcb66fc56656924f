# Lost locks as a state of the client's process

It replaces the comparison of repeated commands in [redis-libraries.md](redis-libraries.md), which missed five ways to reconnect (SOCK-1 to SOCK-7).

## Invariant

A transaction, or a `MULTI` block, starts only if its connection is in a scope that `SESSION.BEGIN` has opened, or its process cannot have had another connection with locks that has ended.

It holds for any timing, because no step compares a delay, a command or a count:

1. `ClientSession::close` records the loss before it releases a lock. It records a hang-up as soon as `epoll` reports it, which precedes later input of the process. Every other connection of the process, older or newer, is then refused, unless it already has a lock or a running block.
2. Nothing clears a loss. `SESSION.BEGIN` changes only its own connection, and only until that transaction ends, so a pool passes no acknowledgement on.
3. A process that an earlier run has served started before this run took over the socket, or before this run's start if [no other has used the path since](bugs/sock-12-manual-misdates-restart.md). That needs no file, so it also covers a crash, an empty disk and the restart from 0.5.0.
4. A process whose start time the node cannot read counts as older than everything. All processes outside its PID namespace are such.

It assumes that the successor is in the same process, that one connection carries one transaction at a time, and that a library closes a connection before it replaces it. A proxy that forks per connection breaks the first,
and tasks that share a connection break the second, which their `UNLOCKALL`s do without any fault too.

## Options

| Option | Result |
|---|---|
| Require the command on every connection | Safe, also behind a forking proxy. It breaks `redis-cli`, and every program, at once. |
| Clear the process's loss at its first acknowledgement, or count losses | Another thread's reconnection passes. |
| Refuse only newer connections | A pool that drops a dead connection continues on an older, idle one. |
| An acknowledgement that lasts for the connection | The pool hands that connection to the thread that has lost its locks. It remains as `DEDICATED`, for clients without pools. |
| No loss if the connection had released its locks, and read every reply | An event loop that stalls reads the replies of `LOCK.ATLEAST`, `DISK.WRITE`, `UNLOCKALL`, then times out, and repeats them without the earlier PR lock. The node cannot see a pipeline's bounds. |
| Refuse connections that have locks too | It was the first version, and needs no order of close and reconnection. It cut innocent transactions between two writes (SOCK-11). |
| A file of the processes with locks | 0.5.0 wrote none, and it can be lost or unwritable. |
| Any end of a connection that has used locks, and the process's start time (chosen) | |

## Cost

A program needs `SESSION.BEGIN` if it opens a second connection after closing one, even without a fault, or if it is older than its node. The command can share a pipeline with the first `LOCK`.
A connection outside a scope reads `/proc` once, and makes one hash lookup per command, in place of the hash of its bytes. A node starts 10 ms later.

## Fault test

`tests/test_socket_library_faults.py` books seats with redis-py, redis-rb and node-redis.

It first hung. The wrong guess was that node-redis keeps its queue after a reconnection. Its parser (4.5.1) keeps a partial array through one, and then never completes another reply.
The node sent the array of `EXEC` as its commands completed, so a kill cut it. It now withholds the array ([SOCK-10](bugs/sock-10-partial-exec-reply.md)).

| Run, on four CPUs | Faults | Sales | Sold twice |
|---|---|---|---|
| 0.5.0, without node-redis, which hangs | 600 | not recorded | 119 |
| This design, first run | 5,000: 3,972 kills, 710 pauses, 105 stops, 104 crashes, 109 evictions | 16,918 | 0 |
| This design, second run | 5,000: 4,029 kills, 685 pauses, 91 stops, 89 crashes, 106 evictions | 19,069 | 0 |

Read timeouts and idle timeouts come on top. Another run ended unchecked after 237 s: redis-py 4.3.4 raised `AttributeError` as it formatted a reset, and the test's program now takes that for a connection error.

These runs precede SOCK-11's change, after which only the short form has run.
