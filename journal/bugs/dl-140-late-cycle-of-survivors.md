# DL-140: a cycle of two survivors that only late notices hide takes a redundant victim (open)

**Found by** the model that fixed DL-107, in the argument for that fix. 0.5.0 has it too.

**How it shows.** Two DDL transactions each hold the other's table in CW, and request their own in EX at the same moment. Each also closes a cycle with a cheaper session. If the notices to the DDL transactions
are late, both sessions are cancelled, and then one DDL request, which makes one session's cancel redundant. With equal costs the closing request is preferred.

**Cause.** [Sparing the survivors](../deadlock-survivors.md) needs a request on the late cycle that is none.

**Left to try.** Before it cancels another request than one with several blockers, a round could ask each member for the holders of that name, whether or not they have had a notice. That costs a round trip,
and a search of all holders of a hot table. With a silent member, no fix exists.

**Test.** `SecondVictimTest.LateCycleOfTwoSurvivorsTakesNoThirdVictim`, which is deterministic and expected to fail.
