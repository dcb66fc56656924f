# DL-102: the cycles of owners were not seen while a `queued` event was postponed

Found by a model-run test of 0.5.0. The socket attaches an owner's locks to a transaction at the `queued` event. That event waits until no former master can grant, which was taken to need the fence agent too. It now needs only the
[lapse](dl-101-fence-agent-hides-deadlock.md) of each departure's lease.

The event also waits for a paused member, until it answers or is evicted. That was [DL-106](dl-106-paused-node-hides-owner-cycles.md).

Test: `deadlock/postponed_queued_event_hides_deadlock.py`.
