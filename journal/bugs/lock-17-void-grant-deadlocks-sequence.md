# LOCK-17: two persistent `acquire_all` calls can deadlock after a master's crash (open)

Found by a model-run test of 0.5.0. A persistent sequence advances when a grant is published, before its delivery, so that its grants share one write. On a demoted node that grant is void if its master ends. The call then waits for its first name
again while it holds the second, and one of two such calls gets `deadlock`.

A fix must advance only at the delivery on a demoted node, and return the later grants if the node is demoted in between. It has not been tried.

Test: `locks/void_grant_deadlocks_acquire_all.py`, expected to fail.
