# DISK-27: `backup` saved an image that the nodes refuse

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After the service lost its volume and one node joined, or after a revert to before a `restore`, the backup lacked a confirmed write.

**Cause.** The service ignored a backup's position of another image, since it may be a staging cluster's. The backup also presented only its host's newest position.

**Fix.** A backup needs evidence from outside the service, and none against it. It presents the position of each running node, and its host's state
file of each other node. It fails if the image lacks one of them, or if there is none. A node that answers supersedes the file, which may be a staging
cluster's. The service also refuses backups after it has refused a node, until a node with that ID has a heartbeat.

**Test.** `tests/regression/disk/backup_of_refused_image.py` in four variants, and `rollback_beside_silent_nodes.py no-node --backup`.

**Cost.** A backup fails if no node runs and its host has no node's state file, and on a staging host while a node with a state file there is down.
A misconfigured node of another cluster stops backups until the service restarts, unless a member has its ID. A silent node delays a backup by 1 s.

If only nodes that missed the lost write can be asked, this is [DISK-32](disk-32-rollback-without-witness.md).
