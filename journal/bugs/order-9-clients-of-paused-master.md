# ORDER-9: a resumed master cannot order its own clients' requests (open)

**Found by** the fix of [ORDER-5](order-5-paused-master.md), of which this is the rest.

**Cause.** A request of the node's own client reaches the master only when the node runs again, and has no time of arrival.

**Test.** `order/paused_master_reorders_requests.py --local`.

**No fix is possible for socket clients.** Neither RESP nor a Unix stream socket gives the time of a command, so both orders leave the
resumed node in the same state. Library sessions could record a time, but their operations must run before the packets that arrived later,
which an estimate cannot ensure. That was not built.

The order between peers is exact only to the error of the estimates, and for 1 MiB of input. Reading all of it at once would delay the node's
renewals and answers, and so prolong the stall.
