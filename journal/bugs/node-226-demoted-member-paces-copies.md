# NODE-226: beside a slow demoted member, a second crash blocked unused names

**Found by** a model-run tester. The fix of [NODE-190](node-190-retained-locks-fill-link.md) caused it, and no release has it.

**Symptom.** A node crashed with 100,000 EX locks, while a demoted member had a round trip of 0.2 s. A master crashed 3 s later, and its unused names were not granted.

**Cause.** Each window of the retained locks' copies waited for every member, although a demoted one is no witness. So the copies were incomplete at the second crash.

**Fix.** Only the serving members confirm the window, which also [grows faster](node-221-window-grows-slowly.md). The final confirmation still takes one round trip to every member.

**Test.** `SlowLinkHandoverTest.SilentDemotedMemberDelaysNoRetainedLock`.
