# REC-46: the leave of an orphan's keeper ran its fence agent

**Found by** an independent model's test of the core. It has the symptom, the cause and the fix of [REC-52](rec-52-orphan-fences-leaving-node.md).

**Test.** `tests/regression/recovery/inherited_orphan_reboots_leaving_host.py`.
