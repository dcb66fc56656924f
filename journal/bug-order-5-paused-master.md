# ORDER-5: a resumed master serves requests out of order (open)

**Found by** an independent model's review of the manual and the journal. `core/paused_master_reorders_requests.py` pauses a
master for 30 ms, which is too short for a demotion.

**Cause.** The master reads one connection after another, and a first request carries no time.

**Failed attempt: the kernel's receive times.** They would give the order of arrival without comparing clocks. But TCP merges unread
segments, and keeps the latest time. In an experiment on loopback with `SO_TIMESTAMPNS`, four messages sent 15 ms apart all had the
time of the last.

**Not tried.** A send time in every request needs an estimate of each peer's clock, and a deferral of all grants after each stall until
every connection has been read. It would still not order the requests that wait in the paused node's own client sockets.
