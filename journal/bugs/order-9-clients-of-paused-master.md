# ORDER-9: a resumed master did not order its own clients' requests

**Found by** the fix of [ORDER-5](order-5-paused-master.md), of which this is the rest.

**Cause.** A request of the node's own client had no time of arrival. After a pause it ran before all packets if its client was being polled, and after them otherwise.

**Fix.** A library session writes the time of the call into each request. After a gap of 5 ms between two iterations, the engine merges the requests of all its clients
with the peers' segments by time. Operations without a time, such as releases, run as soon as their client's earlier ones have.

Two details. A pause usually stops the thread as `epoll_wait` returns, so the clock is read again there. And the merged iteration publishes the membership before its last round of operations, since a packet may have fenced the node.

**Test.** `paused_master_reorders_attached_requests.py`. Its three cases had 4 to 6 of 6 requests overtaken before, and none now.

**Cost.** One reading of the clock, 30 ns on this host, for each request that goes to the engine, and one for each iteration.

## What remains: ORDER-30

**Socket commands** arrive when the node reads them. Take a connection with two unread commands, and a peer's request that came after the first. The second command came before that request in one run,
and after it in another. A Unix stream socket keeps no times, and RESP has none, so the resumed process has the same state in both runs, and serves one of them out of order.
`paused_master_reorders_requests.py --local` shows it with one command.

| Option, by analysis | Why not |
|---|---|
| Serve the socket's commands first | That script would pass, and its mirror image would fail. |
| Date a connection's first unread command by its rank among periodic timers in the epoll ready list | It covers no second command, and wakes an idle node 100 times a second. The engine would also have to wait for the socket's thread after every stall. |
| A time in each command | It needs the same wait, and stock clients send none. |

**Over 1 MiB of input, or 8,192 operations,** are served in turns again. That is a choice, not a proof. Exact order would put the heartbeats of healthy peers behind the whole backlog of one that floods the node.
At the peak load a pause needs over 100 ms for that much input, by an estimate. The node has then been demoted, and its successor orders the requests by their ages.
