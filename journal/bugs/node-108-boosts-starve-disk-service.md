# NODE-108: many boosted nodes on few CPUs starve the disk service (open)

Found by a model-run test of 0.5.0. Each node bounds only its own real-time boosts. The control without boosts also lapsed once, so they are not the only cause. No fix was attempted. Left to try: a higher priority for the threads that renew leases, and no boost while the lease has lapsed.

Test: `node/boosted_nodes_starve_disk_service.py`, expected to fail.
