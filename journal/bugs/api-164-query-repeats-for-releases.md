# API-164: a query ran 17 rounds while persistent locks ended normally

**Found by** a model-run tester. The fix of [API-104](api-104-query-omits-orphaned-lock.md) caused it, and no release has it.

**Symptom.** Sessions of a node with a round trip of 0.55 s took and released a table in persistent CW. A query of that table got `retryable` after 8.5 s.

**Cause.** The owner asked for another round whenever a listed persistent lock had ended.

**Fix.** It does so only if it has left an orphan or ended a guard within the last 10 s, which no query outlasts.

**What remains.** That test covers all names of the owner, since a later part of a query has no name. A node that keeps leaving orphans can still cause the repetitions.

**Tests.** `PersistentIdentityTest.QueryIsNotRepeatedForReleasedLock`, and `QueryListsLockThatIsOrphanedMeanwhile` for the other case.
