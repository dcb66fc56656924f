# REC-41: a late rejoin after a self-fence loses the persistent locks

Class 1, open. A model's review of the fix of [REC-37](bug-rec-37-joiner-after-self-fence.md) found it.

**Symptom.** With fence agents, a client outlived the self-fence of the only member by 15 s. A joiner started alone, and all orphans ended.

**Cause.** A joiner cannot tell a blocked rejoin from a dead process, so its wait is finite.

**Considered, not built.** The rejoining process could renew its mark. A client that never exits would then keep every node out, and no
member could run the fence agent that ends it. That agent may also end the process that has the locks. A complete fix must store them on the disk.

**Variant.** Only members that saw the mark delay their leave. Another review lost an orphan when a later joiner left last. That case has no script here.

**Test.** `tests/bugs/recovery/late_rejoin_loses_orphans.py`, which is expected to fail.
