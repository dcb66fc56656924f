# Running voters, and the storage beside them

**Problem.** The [voters' protocol](voter-protocol.md) needs a process, a client, a first state, and somewhere to keep the data and the lock log.

## Which combinations exist

| Arbiter and storage | Verdict |
|---|---|
| The disk service with its image | The default |
| Voters with that image | Refused. The loss of its host still loses the data, and blocks every fence. The check for copied images also relies on the record being inside the image. |
| The disk service with RBD or a SAN | Refused. Its host would stop a replicated storage. |
| Voters with RBD, a SAN or a local file | Supported |

## The lock log of a SAN set-up

| Option | Verdict |
|---|---|
| On the voters | A second replication protocol, with resynchronization of 2.3 GiB, on the hosts whose latency the leases need |
| On one node's disk | Lost with that host |
| **On a LUN of the same SAN** | It survives what the database's data survives, and the same agents fence it |

The LUN broke an assumption of the keeper: "the log needs no fence agent". A successor wrote the log while the previous keeper's agent was still failing.
It now waits. A leave runs no agent, so a leaving keeper closes its log device before it sends its swap.

The first test of that wait passed without the fix. It compared the log's header, which a successor does not write until it has a record to store.
It now sends a prepare while the agent fails.

A SAN has no data area. Writes of any byte range would need a read-modify-write of sectors that two hosts share.

## A fence for one host

`interlock cluster --voters 3` and the benchmark must work without Ceph, so the nodes share a file. An agent that kills by PID file would kill every paused
node, and could hit its successor. Instead a write holds a byte-range lock around its check of a fence table. Only a process that was paused inside a write is killed.

## The first state

Three empty voters could found a cluster by themselves. They would then do the same after three unmounted volumes, with epochs and fencing tokens that
start again. So `interlock format` founds them, and refuses if the storage is formatted. It formats the storage last, so it can be repeated after an interruption.

A restart needs both peers, because a voter cannot tell its own file from a reverted one. After a power cut that destroys one host, that blocks two intact
voters. `confirm-voters` is the operator's statement for that case, and is not stored.

## Slow disks

With 0.72 s per store on all voters, one eviction took 7 s, and requests failed. Membership repeats an unanswered swap as a new request, which
superseded the first. A refused proposer also came back after 4 ms, whatever the store time. Now a client has one proposal at a time, a refusal waits for the store, and the
backoff includes twice that wait. The eviction took 2.2 s, its fence 0.7 s, and the swap that ends the recovery 2.9 s. The three changes were not measured separately.
No lease lapsed, since heartbeats never wait for a store.

## Measurements

`interlock bench --workload ticketing --nodes 3 --rate 120000 --duration 3.5 --voters 3`, with everything on 4 CPUs of a busy host. The longest request, in ms:

| Fault | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| None | 11.5 | 4.5 | 4.8 |
| Kill, and a restart after 2 s | 5.4 | 7.2 | 4.9 |
| Pause for 2 s | 4.6 | 5.0 | 5.9 |
| A restart of one voter every 0.5 s | 7.3 | 6.8 | 9.9 |

No run had a violation, an eviction or a refusal. An earlier series at 60,000 requests/s had 3.5 to 6.9 ms in nine runs. Three runs of its last round were
slower, probably because of the host: 42 ms without a fault, 53 ms with a kill and 39 ms with restarts.

32 nodes started in 4.9 s, against 4.7 s with the disk service, and evicted 8 killed nodes in 1.3 s, against 1.4 s. But 24 simultaneous leaves took 2.0 s, against 0.6 s:
a swap costs two stores of two `fsync` calls each, and its competitors back off. These are single runs.
