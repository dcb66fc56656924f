# Who vouches for an image

Supersedes the rules for a start in [image-identity.md](image-identity.md). `tests/test_disk_vouching.py` has the cases.

## Problem

DISK-31, DISK-32 and DISK-47 were listed with "no fix is possible". Each proof assumed that one node must be able to *start* alone. Nobody had
asked for that: the promise is that one survivor *continues*. To keep the assumption, `split_check.cpp` had grown five sets of rules: for an unchanged, a new, an
unknown and a moved image, and for the state files of local nodes. The state file had a flag for a pending move. Each rule closed one history and left the next.

## Invariant

A node uses a run of the service only if a running member vouches for it, or an operator has confirmed it, or each node that may have used a newer image has
reached that run or is kept out.

The service refuses a node whose position the image lacks, and a writer stores its position before a flush is confirmed. So once every node has reached a
run, its image has every confirmed write. A node that has agreed to a copy and then starts on the original awaits the others there too. That is what made the
flag and the reading of other nodes' state files needless, and lets an agreement last, so that a start of N nodes takes N² queries once and not in each attempt.

## A restart of the service

The hard part is a running member that finds a new run. Options that were not built were reasoned about.

| Option | Safe against a rollback | Cost |
|---|---|---|
| Await every configured node | Yes | A restart of the service stops a cluster that has one node down. |
| A majority | No. The disk decides partitions, so a minority may have written. | Two nodes tolerate no failure. |
| Await the members of the last record | Nearly | A node that fails during an outage of the service stops the rest, and a lone survivor cannot continue. |
| Every running member vouches, as before | No: a paused or cut-off member accepts the reverted image. | None |
| **A member vouches if its contact had no gap, and otherwise awaits the members of its last record** | Apart from the limit below | The cluster waits if the service's host and a member fail together, and that member stays down. |

Contact starts at the send time of a renewal, so a reply that waited in the socket of a paused node does not count. A reset or a refused connection
extends it: the host is up, and no other run serves anybody at that address. A gap is `suspicion_timeout`, the time after which the others can continue without the node.
The lease period would be stricter, but a loaded host would then lose its contact in ordinary stalls.

## The confirmation

| Option | Verdict |
|---|---|
| Only `evict --keep-out` | Stays, for a long absence. It needs one command for each node, an `admit` later, and a record, which a new image lacks. |
| A flag in the record or in the service | It would outlast the start for which it was given, and a snapshot would bring it back. |
| An option of `Node::open` or of the configuration | It would be set once and stay set. |
| **A query to the nodes that wait** | Chosen. It names the run, and nothing stores it. |
| The last member to stop may start alone | Sound only without confirmations: the others may have been confirmed without it. The case `kept-out` of DISK-31 is exactly that. |
| Stopped local nodes answer through their state files | Sound, but a cluster on one host would behave unlike a real one, in every test. |

One local exception stays. A stopped loopback node that has never run is not awaited, so a new local cluster starts node by node, and the first program of the
guide can be run twice.

## A keep-out that only the image holds

The commands now say so, and the change stays in effect. They exit with 1 if a node may be running, since the manual promises that the running nodes keep the change. If every
node is kept out or refuses the connection, they exit with 0: that is the documented way to prepare a start, the next node reads the change first, and the first version broke such scripts for no gain. Undoing it would be a second change that only the image holds. The old argument was that the
runbooks need the command while no node runs. But the node that is to start can run first: while it waits, it reads the record, and `restore` takes the keep-outs from it.

## What no rule can exclude

A node decides from its configuration, its memory and state file, the image that it reaches, and the answers that it gets. Each limit has two histories
in which those are equal, and it must continue in the first.

| Limit | It must continue | It is wrong |
|---|---|---|
| DISK-60 | It is a staging cluster on a copy, with a configuration of its own. | The operator meant it to be a part of the cluster that its configuration omits. No process has the other side's addresses. |
| DISK-61, survivor | The service and all other members crash at once, and the service restarts. | A firewall resets its connections to all of them. They evict it and write, the disk's host is reverted, they crash, and the firewall opens. Or the address moves to an exact clone. |
| DISK-61, after a gap | The service's host restarts, and the members of its record are all present. | A node outside that record rejoined during the gap, wrote, and crashed before a rollback. |
| DISK-61, operator | The absent node is lost for good. | The statement was false, or the snapshot dates from a time when it was true. |

`test_isolated_member_does_not_vouch_for_a_restarted_service` runs the second row: with dropped packets the member waits, and with resets it reads the old bytes.
Only awaiting every node at each restart of the service would exclude the two middle rows, and no survivor could then outlast one.

## Mistakes on the way

- Members that waited for a silent node noticed a keep-out up to 2 s apart, since each was inside a query. The first could then evict the others. The query now ends when the wait does.
- A joiner that could reach the disk but no member would have waited for ever. Heartbeats exist only in the memory of a run, so a changing one vouches too.
- A waiting node dropped its connection every half suspicion timeout, and the service logged two errors each time. It now disconnects.
- The first test of a paused member passed for another reason: its demotion advanced the position, and the reply in its socket proved the image older.

## Cost

- After a full stop, one dead host needs an operator. So does a backup of a stopped cluster.
- A process that opens several nodes of a used cluster must open them concurrently.
- Each renewal takes one uncontended mutex. A waiting node reads the record and the heartbeats 10 to 20 times a second. No lock request or write changes.
