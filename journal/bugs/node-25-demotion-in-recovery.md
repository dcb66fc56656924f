# NODE-25: a demotion during a recovery blocks unrelated names

**Found by** the script of NODE-10 in CI, when its load got a survivor demoted.

**Symptom.** A request for an `@N/` name of that survivor waited 4.85 s and got `retryable`.

**Cause.** A master copied its retained locks only to witnesses, and its `@N/` names have none. For its assigned names the copy existed, but
the new master ignored it. Both kinds thus stayed frozen until the recovery ended. Also, one member's copy sufficed for a demotion, which
could then overtake the copy for another member.

**Fix.** Retained locks go to the successor of every shard. On unwitnessed names they cover the departures, and only the former master's
own report is awaited. A master repeats its completion message after a barrier, and only that permits its demotion.

**Rejected.** Forbidding demotions during a recovery would let a paused master block its names until its eviction.

**Tests.** `tests/regression/node/demotion_blocks_unrelated_name.py`, `SurvivorsUnwitnessedNamesWaitOnlyForItsReport` and
`DemotionDoesNotOvertakeRetainedLockRecords`. NODE-10's script runs with demotion again.

**Cost.** In each epoch of a recovery, one message per retained lock on an `@N/` name, and one barrier per master. Two optional fields.
