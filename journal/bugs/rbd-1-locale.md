# RBD-1: a global C++ locale disabled the fence on Ceph

**Found by** a model-run tester of the back ends.

**Symptom.** Under en_US.UTF-8, the fence blocklisted a wrong address and succeeded, or failed for ever. The evicted node overwrote confirmed writes.

**Cause.** librados formats the nonce of an address, and the duration in `rados_blocklist_add`, with separators of digits. Ceph parses the nonce up to the first one.

**Fix.** Addresses are normalized when they are registered and when they are fenced, which covers entries of 0.5.0. The command to the monitors is our own JSON.
Two checks no longer trust the text: a node must find its address among the image's watchers, and a fence must find it in the blocklist.

**Cost.** One more request to a monitor for each fenced address.

**Test.** `tests/regression/ceph/rbd_fence_depends_on_locale.py`, and `ceph_address_test.cpp`.
