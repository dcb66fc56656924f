# CLIENT-2: A cancelled task took a mode from another task

Found by an independent model's test of the socket and the Python clients. Two tasks called `hold_at_least(EX)`. The first
was cancelled with its grant in the socket, and its revert lowered the lock under the second.

**Cause.** The missing invariant: a request is unsettled until its caller has received the outcome or it has been reverted,
and no other request for that lock is sent meanwhile. The client took the node's push for the end of a request.

**Fix.** Each call has a `Delivery`, which its caller completes. `core/request_order.py` orders requests by it. `lock.mode`
is now computed: the node's last reported mode, limited by every undelivered grant, and by every conversion or rollback that
has been called.

A mutex per name was rejected: a down-conversion could wait behind another lock's queued request, where detection sees no
cycle. The first version also awaited the delivery of down-conversions, and hung on the one that ends an exchange, which has
no caller. The model test found that at seed 6.

**Tests.** `clients/cancelled_hold_lowers_shared_lock.py`, and `tests/test_python_model.py`, whose asyncio seeds all fail at
0102b31. Scripts are in `tests/regression`.

**Cost.** A conversion raises `CommandError` until an earlier up-conversion's call has returned, not only until its grant.
