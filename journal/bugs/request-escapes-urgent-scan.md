# After two crashes, a request waited for the whole rebuild

**Found by** [runs of `national` with two crashes](../crash-latency.md#two-crashes), whose longest wait ended just before the rebuild did: after 7 s, instead of 0.4 s.

**Cause.** After a recovery, a master scans its pending requests in slices, and ends the departed owners' locks on their resources. Between two slices, the end of a freeze queues deferred requests again.
Such a request frees its record and takes the lowest free one, which the ascending scan had passed. It then waited behind a lock that had ended, until another request or the background scan reached that resource.

**Fix.** The scan descends. A request never moves to a higher record. The scan for requests that fail at a retained lock ascends too, but it checks each request again when that is queued.

**Cost.** None.

**Test.** `RequestsQueuedDuringScanDoNotAwaitBackgroundWork`. Without the fix, 22 of its 400 requests stay pending.
