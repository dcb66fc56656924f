# RBD-172: `restore` on Ceph preferred an outdated node to the replaced image

Found by a model-run tester of the operator's tools. An evicted node's record brought back a removed user, and dropped a lockspace.

**Cause.** The replaced image's stamps were read only if no node answered.

**Fix.** They are always read, and the later position counts, for the settings and the epoch. Beside a node's record, an image that cannot be opened is still no error.

**Test.** `ceph/rbd_restore_trusts_outdated_node.py`.
