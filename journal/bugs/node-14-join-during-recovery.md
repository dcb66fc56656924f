# NODE-14: without demotion, a restart during a recovery blocked unrelated names

**Found by** an independent model's test of the core. A quarter of 200 unused names got `TRYAGAIN`.

**Cause.** The node joined as a serving member, and shards that move during a recovery stay frozen.

**Fix.** During a recovery a node joins demoted, whatever the policy. The cost is one more rebuild, at its promotion.

**Test.** `tests/regression/node/rejoin_without_demotion_freezes_shards.py`.
