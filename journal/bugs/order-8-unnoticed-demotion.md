# ORDER-8: a master that is unaware of its demotion serves its own later request first (open)

**Found by** a model's run of simulator seeds: 31024180 and 31127793 at version 0.3.1. `order/unaware_demoted_master_overtakes.py`
shows the same window on real nodes.

**Cause.** Until a partitioned master notices its demotion, it keeps serving its own requests for names without a witness. Its successor
keeps those names frozen, and queues other nodes' requests without a `queued` event. The former master's grants and positions
come first, even for requests that were submitted later. In both seeds that was a reserved position, and the overtaken request was still
in flight to the former master. The order check accepts a grant or a queued position in this window, but reports a reserved one.

**Options, rejected by analysis.**

- Ignore a demoted node's reserved positions. A later request of that node, queued behind the reserved one, would then overtake it.
- Renumber all its positions by submission time. The estimate is late by the delay of that node's flush marker, so a request with a `queued`
  event could lose its guaranteed position.
- Confirm the epoch before each such answer. That is a round trip for every `@N/` and assigned name, whose purpose is to need none. The earlier
  request would still be overtaken in a partition without a demotion, since it has not reached its master.

**A simulator schedule.** A change for [NODE-33](node-33-probes-saturate-link.md) acknowledged each link probe. With it, seed 1397 failed the order check:
the only master, unaware of its demotion, reserved a position for its own request, which later passed a provisional one. That change is withheld.
