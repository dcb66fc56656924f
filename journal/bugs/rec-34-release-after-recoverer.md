# REC-34: `release_retained_lock` after a recoverer's failure

**Found by** an independent model's reading of the core, and by the simulator.

**Symptom.** The release of a failed recoverer's lock ended a persistent lock that it had adopted from a still unrecovered node.
And the release of that node's own lock got `conflict` if the recoverer had failed while it inherited the lock.

**Cause.** The refusal counted only the present holders of the lock.

**Fix.** The release is refused while an earlier holder is unrecovered. The release of a first holder's lock also ends a failed recoverer's orphan of it.

**Test.** `RefusesReleaseOfLockThatFailedRecovererAdopted`, `ReleaseEndsInterruptedInheritance`.

**Cost.** None.
