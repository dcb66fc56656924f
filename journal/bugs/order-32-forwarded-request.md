# ORDER-32: a forwarded request is overtaken by a later one of its node

**Found by** an independent check of client histories: once in 284,000 requests, without a fault. `order/forwarded_request_overtaken.py` shows it with a paused directory node. 0.5.0 has it.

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
From protocol version 9 the reply to a probe lists such names. Before that, it says only that there are some, and all forwarded requests stay outstanding.

**Cost.** The first version slowed `rows` on 8 nodes by 5 to 8%: a cache miss in the index, and two searches of a table that adaptive placement keeps filled. With a prefetch and a 4 KiB filter, four
alternating pairs gave 3.41 to 3.87 million requests/s, against 3.50 to 3.65 without the fix. That is within the noise. A request's record grows by 13 bytes. Probes count as rebuild messages in the statistics.

**Tests.** The first six of `ForwardedRequestTest`, each of which fails without its part of the fix, and the planted bugs `routing/*`.

## Across epochs

The first fix left the order open around failures. A model-run tester then showed it with a join or an undrain alone: 21 times in 306 epochs. `SubmissionChecker` now runs in every simulator seed.
Before these fixes it failed 74 of 5,770 mixed, handover, extended and handoff seeds, and later seeds showed rarer causes:

| Cause | Fix |
|---|---|
| Requests were resent in the order of their reports of a drop, or of their pool indexes. A new one passed an earlier one of a former epoch. | The origin resends a name's requests in their order and to one node. A new one waits until each earlier one is answered or resent. |
| A request awaited the registrations, and a later one found the resource, which had been registered or transferred meanwhile. | A name with a deferred request defers all its messages. |
| Placeholders had another order than the requests, or the first request had none. | One origin's resent requests leave the queue as they arrived. |
| A master held a forwarded request behind a placeholder, answered the probe, and erased the resource. Or a request from the directory node bypassed that queue. | The reply to a probe covers every held request, and only a request that returns bypasses them. |
| On a frozen resource, one position came from the time of arrival and a later one from an estimated, earlier time. | An owner's positions rise. |
| A demotion voided an undelivered grant, whose request then queued behind those that it had blocked. | It is resent with a position below that of every epoch. |
| On a frozen resource, a range request got a reserved position, but an earlier plain one none. A second takeover put it last. | The earlier requests get theirs first. |
| After the thaw, a request was queued at a new position. If the master then ended, a later one returned to its lower, reserved position. | A request is queued at the position that it got while the resource was frozen. |

The tester's reading showed one more. A dropped request was resent through the directory node, so the origin's `RegistrationDone` ended its placeholder at the master first. It now goes to the node that has dropped it.
If the report of the drop follows the last flush marker, it still takes the usual route, and arrives a link's delay after its placeholder has ended.
That change first let the request of a dropped reservation pass, which still took the usual route. Ten of 12,500 fresh seeds showed it.

| Option for the void grant, by analysis | Verdict |
|---|---|
| Each local grant carries a position | A field in every grant, and nothing before `upgrade finalize`. |
| A position only for grants that the master expects to be delayed | The lease can lapse while a grant waits for the witness. |
| Fail the request | A demotion ends no request otherwise. |

**Cost.** After a change of epoch, a node's further request for a name waits for a round trip if an earlier one is unanswered, and at worst for the flush markers. A probe has a name of 256 bytes, which no resource can have.
A name's lost requests can be resent in one step. No message is new, so the fix holds before `upgrade finalize` once every node runs this release.

**Tests.** `resent_request_test.cpp`, and `ForwardedRequestTest` at both versions. The bypass of the queue has only seed 4880, on the source that showed it.

**What the check omits.** A shared request that a delegation covers is granted locally, so it precedes its node's earlier request that has yet to reach the master. The guarantees permit that.
No event tells when the engine submits a later name of `acquire_all`, so such a request counts only as the later one of a pair.
