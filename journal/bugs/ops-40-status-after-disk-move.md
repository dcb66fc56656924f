# OPS-40: `status` misdiagnosed a moved disk

**Found by.** An independent model's evaluation of a disk failover while one node was down.

**Symptom.** A node that had been killed 10.7 s earlier had a heartbeat "0 us old". `status` blamed the MTU, and did not name the remedy.

**Cause.** The members awaited the dead node, which only their logs said. They read no heartbeats meanwhile, and the age counts only observed time.

**Fix.** A node's report has its wait, which `status` lists as `image_unconfirmed`. Only a member with a lease states a heartbeat's age. The MTU is named only if nothing else explains the lapse.

**Test.** `test_status_explains_a_moved_disk_and_the_members_resume_together`.
