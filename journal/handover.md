# Live handover

## The problem

A drain was a demotion, and a leave a departure. Both threw a running master's tables away, and rebuilt them from the owners as after a crash. At ten times the brief, a graceful
leave and rejoin aborted 2 million transactions, with conflict-free waits of 1.9 s. A join scanned every resource before any request for a moved shard was served. It moved only
uncontended resources with at most 16 locks, and none while a member was demoted (WAIT-6). A value block under NL locks was lost in each case.

A second failure was worse. While a resource is being restored, only its owners know its locks. So the crash of any owner froze every moved shard until that node's recovery.

## Options for the directory

| Option | Verdict |
|---|---|
| Register every resource with the new directory node, as before | It scans 8 million resources, and sends up to as many messages, before the first request is served. |
| One epoch per group of shards | Each epoch resets resends, witnesses and deadlock detection, and nothing finds one shard's resources without a scan. |
| Forward an unknown name's request to the former owner, which returns it if it lacks the name | Once the first request has returned and created the resource, later ones overtake those still under way. |
| **Hold the request, and ask the former owner** | Chosen. It costs one round trip per unknown name of a moving shard, and keeps the order. |

None but the last was built. Resources move in the order of the pool, not shard after shard: a list per shard would add 8 bytes to a resource of 32.

## Options for the locks

| Option | Verdict |
|---|---|
| Unbind and restore, as the join did | The resource is frozen meanwhile, and a release that crosses the unbinding loses the value that it carries. |
| Transfer first, and let the former master forward | It needs a forwarding table, and an answer of the new master can overtake one of the old. A release that dies with the forwarder leaves a lock that nobody ends. |
| A new state of the binding, in which changes stay in the record | Every sender of a message needs a case for it: splits, reservations, release rights. |
| **The owner buffers the encoded messages, and the lock stays bound** | Chosen. To the rest of the requester this is a slow network, which it already tolerates. The hot path gains one test for an empty map. |

A hot resource is never unchanged for a round trip. So the round seals it, and repeats: the second round finds no message in flight, since all owners are suspended.

The destination's own locks would be known to no second node between the transfer and their witness record. It therefore sends temporary records before it replies.
The planted bug `handover/destination-has-no-witness` shows the wrong grant without them.

## What the simulator found

The first version passed 3,000 ordinary seeds, which have joins and promotions. Seeds that also drain and leave, with a fault at a message of the handover, failed 9 times in 15,000.

- **The source departs before the rebinding arrives.** The owner treated the lock as lost and kept its release for the restoration, which never came. A suspended lock now counts as having a live master.
- **A lock that its guard has replaced** stays bound to the former master, whose end then restores it into a complete resource. It is now restored in NL.
- **A retiring node's `@N/` names** are registered with another node, but have no witness. A crash then granted against a retained EX. Such an entry now freezes its name.

A scripted test found a fourth: a granted but undelivered request has a position that no queue shows, so the transfer carries the source's last position.

## Wrong guesses

- The leave first stopped its clients and then handed over. Their cached locks would have answered no blocking notice for the whole handover, so they now run until its end.
- A timer was to pace the rounds. One round at a time is enough, because a round trip lengthens with the load. A joiner receives from every member at once, so the batch is limited per destination.

## Measurements

`national` with `--round-trip-us 100`, 8 nodes, 16 million locks and 300,000 requests/s, on 16 CPUs of a host with a load average near 100. Each is one run. The p99 lock time was 20 to 55 ms
without any fault, so these runs cannot show the target of 6 ms. The checker found no violation in the runs of this table.

| Event | Longest conflict-free wait, ms | Survivors' refusals | Rebuilt resources |
|---|--:|--:|--:|
| Drain, then undrain | 31 | 0 | 0 |
| Leave | 24 | 0 | 0 |
| Leave, and a crash 0.5 s later | 329 | 0 | 1.65 million |

The first leave refused 4,651 requests, and others waited 8.6 s. The benchmark's page cache had stopped before the leave, so its locks blocked them for the whole handover. Any application can do that. So a
leave now gives up its handover once its own locks have blocked requests throughout 1 s. The page cache now answers notices until its node has left.

## What remains

- A shard that moves is frozen until every incarnation has reported, which takes a few round trips. A crash in that interval, or just before the change, freezes it until the recovery.
- A change of the shard map changes witnesses. Until a master has resent those records, its crash freezes the affected shards.
- A survivor that has mastered more than its share for a while does not return all that memory (WAIT-12). In its test, the survivor mastered all 300,000 resources from the ninth restart on, probably because the restarted nodes stayed demoted. The growth is in its pools, not in the heap.
- A resource with 50,000 locks is suspended and transferred in one step.
- A release that is buffered can be overtaken by its node's next request for that name. An acknowledged release cannot.

## Rounds on a slow network

On [16 machines](where-the-time-goes.md) with a round trip of 2 ms, a leave of 4 million resources took 131 and 145 s. The leaver's engine was 20% busy once the load had ended, and the rate
did not rise: a round moved 256 resources, and took about 8 ms. So "one round at a time is enough" was wrong for such a network.

| Option | Verdict |
|---|---|
| Several rounds in flight | [Built later](handover-overlap.md). Replies, sealed resources and suspended locks each need a round number. |
| Always 1,024 resources | Not built. On a fast network it would lengthen the engine's steps fourfold, and those decide p99 there. |
| **256 for each 1.5 ms of the previous round trip, up to 1,024** | Chosen, and still used before protocol version 9. A step grows only where the round trip is several times longer than it. |

In the simulator, 1,200 resources move in 0.48 s at a round trip of 6 ms, where rounds of one slice would need 1.8 s. The only later run on machines had [overlapping leaves](where-the-time-goes.md#two-failures), and shows no gain.
