# NODE-4: a refusal on a node's second address evicts it

**Found by:** an independent model's test of the core.

**Symptom:** One TCP reset evicted a healthy node at `localhost`.

**Cause:** The reconnection tried the address on which the node does not listen, and that refusal counted as a crash.

**Fix:** The transport reports a refusal only once every address has refused.

**Test:** `tests/regression/node/reset_evicts_localhost_node.py`.

**Cost:** A crash is detected by its heartbeat if one address never answers.
