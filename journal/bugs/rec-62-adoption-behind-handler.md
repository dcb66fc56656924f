# REC-62: a recovery handler waited 8.5 s for its own lock

**Cause.** A handler's lock is granted beside a prepared lock, and never replaces it. The master then refuses the adoption of that transaction, and the adopter repeats it until the
stall limit. If the handler itself is the caller, nothing can end that wait, and an adoption is in no queue for the deadlock detector to see.

| Option | Result |
|---|---|
| Grant the adoption beside the handler's lock | Two sessions hold EX. |
| Refuse the handler's lock | The transaction could be adopted before the handler has repaired its data. |
| The master fails every such adoption at once | It cannot tell a held lock from one whose release is in flight, so a handler that had released first could still fail. |
| Chosen: the adopter fails at once if its own node's application holds the conflicting lock | That state is local and exact. The error names the handler's lock. |

On another node the adoption still waits, as for any holder, and succeeds once the handler has released. It gets `retryable` after 8.5 s.

**Tests.** `HandlerDoesNotWaitForItsOwnLock`, which failed before, and `OtherNodeAdoptsOnceHandlerHasReleased`.

The wait on another node is listed as REC-64. `OtherNodeDoesNotReachTheStallLimit` shows it.
