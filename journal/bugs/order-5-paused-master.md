# ORDER-5: a resumed master serves requests out of order

**Found by** an independent model's review of the manual and the journal. `order/paused_master_reorders_requests.py` pauses a
master for 30 ms, which is too short for a demotion.

**Cause.** The master read one connection after another, and a first request carried no time.

**Failed attempt: the kernel's receive times.** They would give the order of arrival without comparing clocks. But TCP merges unread
segments, and keeps the latest time. In an experiment on loopback with `SO_TIMESTAMPNS`, four messages sent 15 ms apart all had the
time of the last.

**Fix.** Each segment carries its send time. `ArrivalEstimator` converts it to the receiver's clock by the lowest recent difference between
reading and sending, so hosts need no common clock. `InputMerger` delivers all peers' segments in that order. After a stall of 5 ms it
also reads up to 1 MiB more, since a socket can hold earlier segments. Only the order between peers depends on the estimates.

**Tests.** That script, `DeliversInOrderOfArrivalAfterPause`, `ArrivalEstimatorTest`.

**Cost.** 8 bytes and a reading of the clock per segment, and peer protocol 6.

[ORDER-9](order-9-clients-of-paused-master.md) is what remains.
