# API-51: `LOCK.UNDEPEND` waited behind a queued request

Class 3. A model's review of the fix of [CLIENT-44](client-44-stale-group.md) found it.

**Effect.** The dependency lasted until the blocking `LOCK` ahead had ended, and could close a false cycle.

**Cause.** The command shared the look-ahead of prefetches, which stops at a queued request.

**Fix.** Behind a queued request, a second cursor looks for `LOCK.UNDEPEND` alone.

**Test.** It was deleted with the command.

**Cost.** For each queued request of a pipeline, the node parses up to 256 commands once more. A later `LOCK.DEPEND` still runs in order,
so a renewed edge is missing until then. If it overtook a `TXN.END`, it would add a false one.

**Resolution.** [Explicit owners](../lock-owners.md) have replaced the command.
