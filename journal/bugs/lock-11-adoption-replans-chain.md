# LOCK-11: an adoption recalled one chain after another

Found by a model-run test of 0.5.0, without a fault. The adoption waits outside the resource's queues, so the answer to its recall planned the next chain before it was retried.

`Master::recall_chain_for_adoption` now keeps the resource without a chain until the adoption returns, or the epoch ends.

Test: `locks/adoption_never_answered.py`.

The [removal of direct grants](../direct-grants-removal.md) has since replaced this fix. The regression script remains.
