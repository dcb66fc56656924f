# API-55: in a leave, a group stays a part of an ended transaction

Class 2. A model's review of the fix of [API-48](api-48-group-of-ended-transaction.md) found this remainder.

**Effect.** That of API-48.

**Cause.** In a leave, or at `max_transaction_count`, the node refuses the group's new transaction.

**Attempt.** At first the group then ended, but a real cycle through it had no victim.

**Test.** `tests/regression/api/owner_outlasts_transaction.py --leave`.

**Resolution.** [Explicit owners](../lock-owners.md): the end of the transaction detaches the locks, and a wait whose owner gets no new transaction fails with `TRYAGAIN`.
