# REC-101: a member that could not send the record blocked every recovery

Found by a model-run test of 0.5.0. Heartbeats are small and have a connection of their own, so the member kept its lease while every swap of the record was lost.

After an operation on the record has lost its connection, the next heartbeat follows full-sized packets in both directions, on the heartbeats' connection. On a bad path the lease
then lapses, and the members evict the node.

Rejected: withhold the heartbeats after 2 s of failed swaps. A disk whose durable writes are slow or failing would then end every lease, where today it only delays changes of the record.

Test: `recovery/recoverer_with_wrong_mtu_blocks_recovery.py`.
