# NODE-108: many boosted nodes on few CPUs starved the disk service

**Found by** a model-run test of 0.5.0.

**Symptom.** 36 nodes and the disk service shared 4 CPUs. Under load, leases lapsed for up to 97 s.

**Cause.** Each node bounds only its own real-time boosts, so together they took every CPU from the service, which had no such priority.

**Fix.** The threads of a member's control connection have real-time priority 2, one above a boost. They do little work, and only after the handshake. Data and log connections keep the default, since they can saturate a CPU.

| The script, on a busy host | Finished processes | Longest lapse, s |
|---|--:|--:|
| Before, one run | 0 of 36 | over 7.5 |
| The whole service at priority 2, one run | 36 | 0 |
| Only control connections (chosen), three runs | 36 | 0 |

**Cost.** The service needs `LimitRTPRIO=2`, which its unit now has. Voters have no such priority, and were not tested beside boosted nodes.

**Tests.** `node/boosted_nodes_starve_disk_service.py`, and `test_disk_service_renews_leases_ahead_of_boosted_nodes`.
