# OPS-1: a removed key was accepted again

**Found** by an independent model's test of the operator tools. After a rotation and the loss of the key file, a peer
port accepted the removed key and refused the current one.

**Cause.** Each TLS context fell back to the keys of its own last handshake, and not to those that the process had last
read. Two variants had the same effect: a slow reader could overwrite newer keys in the process's cache, and a process
that had no connection between the rotation and the loss never saw the rotation.

**Fix.** Every context uses the process's cache. A read that overlaps a change of the cache is repeated. Nodes and the
disk service also read the file once a second, which is the only cost.

**Tests.** `tests/regression/operations/removed_key_returns.py`, `HandshakeTest.KeepsNewestKeysOfTheProcessWhileFileIsMissing`,
and `test_removed_key_stays_out_if_no_connection_precedes_the_loss_of_the_file`.
