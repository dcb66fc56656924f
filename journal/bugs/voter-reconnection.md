# A node reconnected to a voter up to a second after the path had returned

The test that cuts off each voter in turn failed once, with a lapsed lease. `status` reached voter 0 again, so the test cut off voter 1. One node's
attempt to connect to voter 0 had lost its SYN just before the path returned. The kernel repeats that after 1 s, so the node had one voter for longer than its lease.

- A shorter timeout for each attempt would exclude slow paths. Alternating short and long attempts leaves the link in a long one nearly all the time.
- `status` could report each node's links. That shows the window, but does not close it.
- Chosen: while an attempt awaits its TCP handshake, a second socket tries every 50 ms, and replaces it on success. A paused voter's kernel completes the handshake, so it gets no probes.

The new test returns the path just after a SYN. It failed in 3 of 3 runs before, with a lapse on each node, and in none of 3 after.
After an outage that is shorter than the silence timeout, the old connection still recovers only at TCP's next retransmission, or at that timeout.
