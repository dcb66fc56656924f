# DISK-33: a rejoining node forgot the record and its position

**Found by.** An independent model's review of the fix of [NODE-16](node-16-image-returns.md).

**Symptom.** After running nodes had refused an image, `restore` and `accept-image` erased every keep-out, and a kept-out node wrote. A node whose
state file was reverted with the image rejoined on the image that it had refused.

**Cause.** Only the record's revision passed to the next incarnation. The node reported it with an empty record, which the commands took for the newest.
Any node that rejoined while the service was stopped did so, and the fix of NODE-16 made that the normal case.

**Fix.** The process keeps each node's record and position. The next incarnation presents that position, and reports that record until it has read one.
At first that was skipped if the engine ended with an exception, as in a self-fence. Reading the code for REC-37 found it.

**Test.** `refusal_forgets_keep_out.py` and `rejoin_forgets_position.py` in `tests/regression/disk`, and `tests/regression/disk/self_fence_forgets_keep_out.py`.

**Cost.** One copy of the record in memory. Deleting a state file takes effect only while its node's process is stopped, or after a leave.
