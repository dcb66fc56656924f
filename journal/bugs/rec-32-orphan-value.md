# REC-32: an orphan does not restore the value block

**Found by** an independent model's test of the core.

**Symptom.** After a drain of the master, a value read invalid although a PR orphan survived. An invalid value makes readers use the disk.

**Cause.** `MasterLink::send_restore` omitted every orphan's copy. An adopter tells the master directly that the orphan has ended, and can
then write the value before the keeper has that message.

**Fix.** Every adoption follows a claim at the keeper, so an orphan without one restores its copy. That alone could restore a
stale value: a lock whose release was lost can be inherited beside a later writer. Such a grant now carries no value.

**Test.** `tests/regression/recovery/orphan_loses_value.py`, and four `ValueBlockTest` cases. A planted bug removes each of the two conditions.

**Cost.** None. During an adoption, or after an adopter's failure, the keeper cannot know whether its orphan survives, and restores no value.
