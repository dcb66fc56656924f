# DL-106: with a long suspicion timeout, a paused node hid the cycles among locks outside transactions

Found by a model-run test of 0.5.0. The socket attached an owner's locks to a transaction only at the `queued` event, which waits until no paused former master can grant. It is the rest of [DL-102](dl-102-postponed-queued-event.md).

**Fix.** For that purpose, a `NOTXN` request also counts as queued once it has been pending for 250 ms. An attachment adds no false edge, so it may be early. The socket now depends on no reason for which that event is late.

**Rejected.** An event for a provisional position, which only the socket gets. It needs a new value in the layout that attached processes of 0.5.0 share.

**Cost.** 24 bytes for 250 ms, and one lookup, for each `NOTXN` request. Such a cycle takes up to 0.35 s longer than one of transactions.

Test: `deadlock/postponed_queued_event_hides_deadlock.py --pause`.
