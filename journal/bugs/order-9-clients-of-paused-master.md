# ORDER-9: a resumed master did not order its own clients' requests

**Found by** the fix of [ORDER-5](order-5-paused-master.md), of which this is the rest.

**Cause.** A request of the node's own client had no time of arrival. After a pause it ran before all packets if its client was being polled, and after them otherwise.

**Fix.** A library session writes the time of the call into each request. After a gap of 5 ms between two iterations, the engine merges the requests of all its clients
with the peers' segments by time. Operations without a time, such as releases, run as soon as their client's earlier ones have.

Two details. A pause usually stops the thread as `epoll_wait` returns, so the clock is read again there. And the merged iteration publishes the membership before its last round of operations, since a packet may have fenced the node.

**Test.** `paused_master_reorders_attached_requests.py`. Its three cases had 4 to 6 of 6 requests overtaken before, and none now.

**Cost.** One reading of the clock, 30 ns on this host, for each request that goes to the engine, and one for each iteration.

## The permanent limit: ORDER-30

**Socket commands** arrive when the node reads them. Take a connection with two unread commands, and a peer's request that came after the first. The second command came before that request in one run,
and after it in another. A Unix stream socket keeps no times, and RESP has none, so the resumed process has the same state in both runs, and serves one of them out of order.
`paused_master_reorders_requests.py --local` shows it with one command.

| Option, by analysis | Why not |
|---|---|
| Serve the socket's commands first | That script would pass, and its mirror image would fail. |
| Date a connection's first unread command by its rank among periodic timers in the epoll ready list | It covers no second command, and wakes an idle node 100 times a second. The engine would also have to wait for the socket's thread after every stall. |
| A time in each command | It needs the same wait, and stock clients send none. |

The premise was checked: with `SO_TIMESTAMP`, `SO_TIMESTAMPNS` or `SO_TIMESTAMPING`, a Unix stream socket returns no time. A `SOCK_SEQPACKET` socket does, but no Redis client can use one.
A separate process that dates the commands would only move the problem to a pause of that process. So this is a permanent limit.

## The bound of 1 MiB and 8,192 operations

The merge used to end at that bound, so that no step was long. Both numbers now bound one *slice*, and the merge continues in the next iterations until it reaches the end of the stall.
Timers, the disk and output run between the slices. With 10,000 releases ahead of the earlier request, 6 of 6 were overtaken before, and none now.
`MergesLargeBacklogInSlices` covers 40 peers.

**The earlier objection** was that a healthy peer's heartbeats would wait behind the backlog of a flooding one. They do, but the socket buffers and the submission rings bound that backlog, and
the response monitor blames no peer for a delay that all share.

The rewrite closed three other gaps, which were found by reading or by the new test:

- A stall went unnoticed if no peer's first read contained a whole segment.
- A read returns nothing while the send thread uses that socket, and the merge took that for an idle peer. It now ends the slice.
  After 500 µs without a delivery it goes on without that peer, since a review showed that a preempted send thread would otherwise stop all input.
- Operations without a time were bounded only by the 8,192. A client now takes part only with those that it had submitted before the merge.

**The first version failed 3 of 12 runs of that test.** A pause that ends at `epoll_wait` starts a merge whose end precedes the pause. The next iteration used to begin another, but now continued that one,
since 10,000 releases had filled its slice. Such a merge is now abandoned, and 32 runs pass. A pause in the few instructions between that clock reading and the operations still lets one ordinary round go first.

`load_benchmark` at `-O1`, with 3 nodes on 3 CPUs of a busy host and 3 million locks. A random node was paused for 20 ms about every 220 ms. Three alternating runs each:

| | Before | After |
|---|---|---|
| Longest step of the load, ms | 1.9, 2.3, 2.1 | 1.9, 1.8, 1.6 |
| Of the conversions | 5.9, 6.2, 5.7 | 4.5, 5.5, 4.6 |
| Of the releases | 12.2, 9.7, 14.7 | 5.0, 3.3, 3.2 |
| Longest probe, ms | 29, 35, 44 | 12,341, 25, 26 |
| Demotions | 0 | 0 |

The probe of 12 s spans 13 s in which the whole benchmark was suspended. The `national` workload was not compared.

**What remains is a choice.** Input that arrives after the stall is served in turns, also if a second pause falls into the merge. Extending the merge until no backlog is left would make it permanent
under overload. It would then replace the fair share of lockspaces and the release window, and one flooding client would set every other's latency.
