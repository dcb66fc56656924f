# NODE-102: after one rejoin timeout, a node waited for every node

Found by a model-run test of 0.5.0. An abandoned join ends in the state `left`, and each `left` cleared what the process knew about the storage's run. Only an incarnation that has joined now clears it.

Test: `node/rejoin_timeout_forgets_vouched_run.py`.
