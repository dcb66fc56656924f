# API-53: many dependencies get a node demoted

Class 2. CI found it with ThreadSanitizer.

**Effect.** `test_request_beyond_the_dependency_limit_is_refused` ran for 11 to 20 s, and one of its queued requests got `retryable`.

**Cause.** Each dependency requests a detection round, and each round reports all of them. With the sanitizer, the saturated node
answered pings after 60 ms, and was demoted as slow. That [counts as a failure](wait-9-slow-demoted-member.md), which ends waits of 8.5 s.

**Attempts.** Both stay.

- A report no longer lists all dependencies in one step. The test still failed in both runs: late timers were the wrong guess.
- `LOCK.DEPEND` makes one hand-over to the engine's thread, instead of one for each lock. The test then takes about 8 s, which leaves no margin.

The end of a request still removes all its dependencies in one step. A fix needs incremental reports.

**Test.** It showed the bug only with a sanitizer, and was deleted with the command.

**Resolution.** [Explicit owners](../lock-owners.md) have replaced dependencies.
