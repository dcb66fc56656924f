# A running node had the old size after the disk had grown

**Found by** an operator's script: it restarted the service with a larger `size`, waited until `status` was healthy, and had a write beyond the old size refused.

**Cause.** The first guess was that nodes never learn the size. They do, with their next connection, but opened one only at their next lease renewal.
`status` reached the new service first, and saw leases from the old one. With the default interval of 50 ms, the script usually passed.

**Fix.** A member's witness read reconnects by itself, within 20 ms. `status` waits up to 1 s for each member whose lease is from an earlier run of the service.

**Rejected.** Letting the service judge every range beyond the known size would be exact for reads and writes, but a refusal would wait through an outage and lose its
message, and `get_disk_size()`, which SQLite uses, would still lag.

**Test.** `tests/test_disk_growth.py`.
