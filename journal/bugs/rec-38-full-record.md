# REC-38: with 320 unrecovered departures, a provisional member cannot adopt

It is what remains of [REC-14](rec-14-provisional-adoption.md), and was found during that fix.

**Cause.** A handler that adopts a lock records the repair as its own, so its own departure needs a recovery. The record has no room for that departure.

**Why a limit must exist.** Each incarnation that has adopted and crashed has an application log of its own, and must be named to a later handler. One that has adopted nothing
need not be, and other incarnations can leave cleanly in between. After n incarnations, any of 2^n subsets can await recovery, which a record of bounded size cannot tell apart.
So some adoption is refused, or some repair is never recovered. Ranges of incarnations would move the limit for the crash loop of one node, but not remove it, and each node would still keep state per departure.

**What was wrong** is the form of the refusal. The adoption waited 8.5 s for a lease that could not come, and then blamed a disk outage. It now fails at once with the cause `limit`.
The handler can still repair under the retained locks. The first `complete_recovery()` makes room, and an adoption after that call waits for it.

**Tests.** `FullRecordRefusesAdoptionAtOnceUntilOneRecoveryCompletes`, which failed before. `tests/regression/recovery/full_record_prevents_adoption.py` shows the limit on real processes, in about 90 s.

That test showed a cubic step: while the claims were pending, each tick checked every departure against every other, with a linear search for each. The check
does not depend on the departure, and now runs once. The test fell from 9 to 12 s to 0.65 s.
