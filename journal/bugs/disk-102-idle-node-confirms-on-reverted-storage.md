# DISK-102: an idle node confirmed writes on reverted storage

**Found by** a model-run tester.

**Symptom.** A node that had not written since a snapshot sold a seat again after the reversion.

**Cause.** A stamp verified only the node's own slot, and discarded the stamps in the voters' reply.

**Fix.** Each stamp requires all of that reply on the storage. The read runs while the voters store the stamp.

**Cost.** One more read for each stamp, and two beside another writer. See [the measurements](../storage-freshness.md).

**Test.** `tests/regression/disk/idle_node_confirms_on_reverted_storage.py`, and the other cases of `pytest --bug DISK-102`.
