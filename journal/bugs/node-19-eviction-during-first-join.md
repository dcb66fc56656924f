# NODE-19: an eviction just after the first join ended the node

**Found by** independent models' tests of the core and the operator tools.

**Cause.** `verify_common_disk()` ran after the join and threw if the node had stopped. `Runtime::open()` reported that as `io_error`, which a first
join does not retry.

**Fix.** Commit 7a081bd removed that call for another reason.

**Test.** `tests/regression/node/eviction_during_first_join_ends_node.py`.
