# REC-32: an orphan does not restore the value block

**Found by** an independent model's test of the core.

**Symptom.** After a drain of the master, a value read invalid although a PR orphan survived. An invalid value makes readers use the disk.

**Cause.** `MasterLink::send_restore` omits an orphan's copy on purpose. An adopter tells the master directly that the orphan has ended, and can
then write the value before the keeper has that message.

**The bug is open.** Sending the copy would return a stale value as valid after such an adopter's failure. A fix would have to prove that
the orphan had no adopter, and was not attempted.

**Test.** `tests/bugs/recovery/orphan_loses_value.py`, which is expected to fail.
