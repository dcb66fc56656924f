# LOCK-13: a chain within one paused node delayed a compatible conversion

Found by a model-run test of 0.5.0. A recall goes to both ends of a grant, so that one silent node cannot delay it, but both could be on one node. That is now permitted only if the holder has EX,
which blocks every conversion anyway. Cost: a PR holder no longer grants EX directly within its node.

Test: `locks/same_node_chain_delays_conversion.py`.

The [removal of direct grants](../direct-grants-removal.md) has since replaced this fix. The regression script remains.
