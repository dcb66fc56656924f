# REC-40: a failure just after a change of label leaves the old one

Open. It is what remains of [REC-17](rec-17-outdated-label.md), and was found during that fix.

**Cause.** The change waits for no other member. A fix must add a barrier to that call. No fix has been attempted.

**Test.** `tests/regression/recovery/unsent_label_is_lost.py`, which is expected to fail.
