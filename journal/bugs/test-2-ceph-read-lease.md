# TEST-2: a test of Ceph raced the read lease

**Found by** CI.

**Symptom.** `test_reads_that_wait_for_one_osd_delay_no_others` paused `osd.0`, kept it up with `nodown`, and read from another OSD after 1 s.
In one of three runs that read got no reply within 60 s.

**Cause.** The test was wrong. A primary serves reads only under a lease that every replica has acknowledged, and with three OSDs `osd.0` has a replica of every
placement group. The lease lasts 0.8 times `osd_heartbeat_grace`, which was 1.6 s, so it could end before the read.
With a delay of 2 s, the read had no reply, and `pg query` reported `active+clean+laggy`. No client can read from such a group.

**Fix.** The test has a Ceph of its own with a grace of 600 s, which also replaces `nodown`. It waits 2 s, and now also asserts that the 40 reads from `osd.0` are still
outstanding. It fails with a module that leaves `objecter_inflight_op_bytes` at its default.

**Cost.** None.
