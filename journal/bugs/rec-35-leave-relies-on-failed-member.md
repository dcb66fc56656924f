# REC-35: a leave relies on a member that has just failed

**Found by** a model's review of the fix of REC-23, which caused it.

**Symptom.** In a rolling restart, one member hung and another left at once. The joiner had no persistent locks yet, and granted them all.

**Cause.** A member counted as running for 250 ms after its last heartbeat.

**Fix.** Beside a joiner, a leaving member finishes its snapshots, and then awaits an answer from each joiner and from a remaining member
that has all persistent locks. It still waits for no other member.

**Test.** `tests/regression/recovery/leave_relies_on_failed_member.py`. `LeaveReliesOnlyOnMemberThatRemains` expected a leave in the middle of a
snapshot, and now expects the answers.

**Cost.** A leave waits for a silent joiner's answer or eviction.
