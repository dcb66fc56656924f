# CLIENT-54: fast polling hides a deadlock through blocks

Class 2. An independent model's test of the clients found this remainder of [CLIENT-49](client-49-unreported-waits.md).

**Effect.** With a round trip of 10 ms, 8 of 9 cycles of clients that repeat `wait_for_grant(0.01)` had no victim within 4 s. Polling with `wait_for` has the same effect.

**Cause.** Each call adds its edges, and removes them when it returns. A round confirms only an edge that has lasted since its report.

**Fix.** None has been attempted. An edge that outlasts its call causes the false victims of [CLIENT-44](client-44-stale-group.md).
A confirmation that accepts a renewed edge no longer proves that the edges of a cycle existed together.

**Test.** `tests/regression/clients/polling_hides_deadlock.py`.

**Resolution.** [Explicit owners](../lock-owners.md): a request stays its owner's from its first poll until it ends.
