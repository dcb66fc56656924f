# ORDER-2: a prefetch reversed two requests

**Found by** an independent model's test. After `prefetch_lock`, the second of two requests of one thread was granted first.

**Cause.** The first request claimed the unanswered reservation, and was sent only after its refusal. Likewise, a later request
could claim a reservation in another mode while an earlier one was in flight.

**Fix.** A request that awaits a reservation is in the [`UnsentRequestIndex`](order-1-unqueued-request.md). A new request also
returns the unclaimed reservations that conflict with it.

**Tests.** `order/prefetch_changes_order.py`, `order/prefetch_reorders_requests.py`, `SubmissionOrderTest`.

**Cost.** The second request waits up to one round trip longer.
