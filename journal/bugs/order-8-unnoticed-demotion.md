# ORDER-8: a master that is unaware of its demotion served its own later request first

**Found by** a model's run of simulator seeds: 31024180 and 31127793 at version 0.3.1. `order/unaware_demoted_master_overtakes.py`
shows the same window on real nodes.

**Cause.** Nothing ended a master's role but the news of its demotion. A partitioned one kept serving names without a witness, while its
successor queued other nodes' requests for them. Its grants came first for a whole `lease_period_ms`, and its positions for as long as the
partition lasted. A reserved position did not even pass the witness.

**Fix.** The [view lease](../view-lease.md): a master holds its answers once its view is 100 ms old. Reserved positions pass the witness like any decision.

**Tests.** That script, `UnawareDemotedMasterDoesNotServeItsOwnLaterRequest` and `MembersConfirmViewOfMasterWithoutDisk`. The simulator's order check no
longer excuses a node for as long as it is unaware. It excuses only requests that were submitted within those 100 ms.
