# A window for releases (NODE-43)

## Problem

A request waits for its answer, but a release has none. [Three nodes that released millions of locks](bytes-per-lock.md) filled the connections to a slower fourth,
whose pings then waited behind them for up to 291 ms. It was demoted.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the excess releases in a list | The node's next request for such a name would overtake its release, and a try-lock would fail on it. Each request would need a search, and each notice a way to send one entry early. |
| Send pings on a connection of their own | The master is no longer demoted, but every request to it still waits behind the releases. |
| **Stop taking operations from the client that releases** | Chosen. No message is reordered, a lock has no new state, and the backlog stays in the application. |

A marker is the acknowledged release of no lock, which a master of version 7 answers too. So it needs no new message.

Counting all releases would limit a steady load on a long path to 4,096 per round trip, and add markers to every link. Each request is therefore a credit for one release.
A steady load sends no marker.

Only a client whose latest turn has sent a marker waits, so another one's commits go on. The socket server is one client for all its connections.
A silent master stops that client for 25 ms once, which is about the time to its demotion.

## Results

`load_benchmark` at `-O1` on 6 vCPUs of a loaded host, one run each. With 3 nodes and 6 million locks, the release demoted nobody, and the longest probe took 8 ms.
With 4 nodes and 8 million, which have more busy threads than vCPUs, one node was still demoted, after a step of 21 ms. That step was not traced.
