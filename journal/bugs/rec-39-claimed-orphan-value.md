# REC-39: a claimed orphan restores no value block

Open. It is what remains of [REC-32](rec-32-orphan-value.md), and was found during that fix.

**Cause.** The keeper cannot know whether the adopter has ended the orphan at its master, and the value has then changed. No fix has been attempted.

**Test.** `tests/regression/recovery/claimed_orphan_loses_value.py`, which is expected to fail.
