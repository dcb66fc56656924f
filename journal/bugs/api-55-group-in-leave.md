# API-55: in a leave, a group stays a part of an ended transaction

Class 2, open. A model's review of the fix of [API-48](api-48-group-of-ended-transaction.md) found this remainder.

**Effect.** That of API-48.

**Cause.** In a leave, or at `max_transaction_count`, the node refuses the group's new transaction.

**Attempt.** At first the group then ended, but a real cycle through it had no victim.

**Test.** `tests/regression/api/group_outlasts_transaction.py --leave`, which is expected to fail.
