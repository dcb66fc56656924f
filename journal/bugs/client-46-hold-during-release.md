# CLIENT-46: hold at least reported a lock that was being released

Class 1. An independent model's test of the fix of [CLIENT-42](client-42-reverted-exchange.md) found it.

**Effect.** A conversion from PR to CW was granted but not awaited, and a release or rollback had no reply yet. `hold_at_least(CW)` returned, and another node got EX.

**Cause.** The answer without a command did not follow the rule of `lock.mode`.

**Fix.** It now needs `get_held_mode()` to be PW, and a valid lease. Otherwise the node answers.

**Test.** The `unanswered_*` scenarios of `tests/regression/clients/undone_exchange_satisfies_hold.py`. `hold_without_lease.py` fails without the lease check.

**Cost.** One `LEASE` command in that state. If the node answers, the lock can stay in PW.
