# ORDER-32: a forwarded request is overtaken by a later one of its node

**Open. Found by** an independent check of client histories: once in 284,000 requests, without a fault. `order/forwarded_request_overtaken.py` shows it with a paused directory node.

**Cause.** The first request goes to the directory node, which forwards it. Meanwhile its node learns the master from another answer, or becomes the master, and sends the second directly.
The master serves them in the order of their arrival, as promised, but a user expects that of submission.

No fix has been built. These options are by analysis:

| Option | Cost |
|---|---|
| Send the second request along the route of the first | A busy name always has an unanswered request, so it would never get the direct route. |
| At each change of a route, enter the name's unanswered requests into `UnsentRequestIndex` | A scan of all unanswered requests for each forwarded answer, or an index by name for every request. |
| Store the time of the change with the route, and scan only for a request that finds an older one unanswered | The most promising. It must also cover assignments, erased routes and evictions from the route cache. |
