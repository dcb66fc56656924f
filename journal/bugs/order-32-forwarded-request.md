# ORDER-32: a forwarded request is overtaken by a later one of its node

**Fixed within an epoch. Found by** an independent check of client histories: once in 284,000 requests, without a fault. `order/forwarded_request_overtaken.py` shows it with a paused directory node. 0.5.0 has it.

**Cause.** Each link is FIFO, but two requests can take different paths. The script shows one way, and there are five.

| Who changes the path | How |
|---|---|
| The origin | It learns the master from another answer, or its cache loses that entry. |
| The origin | It is assigned the name. |
| The directory node | It forwards the first request. The master has erased the resource, and sends it back, but the second has been served by then. |
| The directory node | The same after a predecessor's transfer. |
| A former master, which the origin has cached | It forwards the first request to the directory node, is assigned the name again, and serves the second. |

## Fix

1. **A node's unanswered requests for one name have one first hop.** A request with another route waits for their answers. `SentRequestIndex` finds them.
2. **A node that has forwarded a request serves no later one for that name while the first can return.** `ForwardedRequestTable` keeps the name until the target has answered a probe.
   The probe is a `Lookup`, which every version answers. It is sent when a request waits, after 256 forwarded requests, and every 50 ms.

Both waits are one round trip, and occur only when a route changes.

| Option, by analysis | Verdict |
|---|---|
| Send the second request along the route of the first | A busy name would never get the direct route. |
| At most one unanswered request per name and node | It covers all five ways, but 2,500 waiters of one node would need as many round trips. |
| Scan the unanswered requests after a change of a route | Up to one scan per request where names are reused. |
| Each request names its predecessor, and the master refuses it if that is missing | A field in every request, and a second protocol for resending. |

**Wrong guess:** that any reply to a `Lookup` follows the returned requests. A predecessor holds those of a sealed resource, and answers meanwhile. A temporary check in the simulator showed it within 400 seeds.
From protocol version 9 the reply to a probe lists such names. Before `upgrade finalize` this case remains.

**Cost.** The first version slowed `rows` on 8 nodes by 5 to 8%: a cache miss in the index, and two searches of a table that adaptive placement keeps filled. With a prefetch and a 4 KiB filter, four
alternating pairs gave 3.41 to 3.87 million requests/s, against 3.50 to 3.65 without the fix. That is within the noise. A request's record grows by 13 bytes. Probes count as rebuild messages in the statistics.

**Tests.** The six of `ForwardedRequestTest`, each of which fails without its part of the fix, and the planted bugs `routing/*`.

## What remains

That check compared each grant with the earlier conflicting requests of its node. It is not in the simulator, because it still fails on about one seed in 1,000 to 5,000, each time around a failure:

- After a change of membership, the master holds requests behind the placeholder of a silent member's request. It erases the idle resource meanwhile, and the directory node serves later ones.
- After a master's failure, its successor queued three unanswered requests of one node in another order than that of their submission. The cause is unknown. The failed master had an unrecovered departure.

A shared request that a delegation covers is granted locally, so it also precedes its node's earlier request that has yet to reach the master. The guarantees permit that.
