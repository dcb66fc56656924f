# API-61, API-62: an NL request waited for a recovery, and guard names were not reserved

**API-61.** The check for retained locks skipped each request that the lock's mode already covers, and a new lock counted as holding NL. It now skips only conversions.
So an NL request with `fail_if_retained` fails on a frozen name, and is still granted beside a retained lock. The simulator's outcome check accepts that `conflict`.

**API-62.** The engine refuses the prefix `interlock/page/` in requests, adoptions, prefetches and `release_retained_lock`, whose release of a guard would have made an unwritten page `on_disk`.
It does so only from protocol version 8 on: 0.4.0 accepts those names, and a cluster that may roll back has no guards.

**Tests.** `FailsNullRequestOnlyOnNameThatIsFrozenUntilTheRecovery`, `RefusesTheNamesOfGuards` and `RecoveryHandlerCannotReleaseAGuard`.
